"""A program shortens an open file while the device's disk is full.
Promised: a call that fails changes nothing.
What happens: ftruncate gives ENOSPC, since the draft has no room to record it, and the file is saved shorter once there is room.
With CONTROL=1 the call is a write, which is taken back."""

import os

from mount_lib import *
from product import need

OLD = os.urandom(50_000)

with world() as w:
    a = w.node("a")
    a.home.mkdir(exist_ok=True)
    sh(f"mount -t tmpfs -o size=48m,mode=700 small {a.home}", "/")
    a.run("init", "--name", "a")
    a.up(mount=True)
    a.put("f", OLD, "saved")
    program = Program()
    try:
        program(f"fd = os.open('{a.mount}/f', os.O_RDWR)")
        space = os.statvfs(a.home)
        sh(f"mount -o remount,nr_blocks={space.f_blocks - space.f_bfree} {a.home}", "/")
        succeeded, error = program.attempt("os.pwrite(fd, bytes(10), 0)" if CONTROL else "os.ftruncate(fd, 10)")
        need(not succeeded, "the call fails")
        sh(f"mount -o remount,size=200m {a.home}", "/")
        program.attempt("os.close(fd)")
    finally:
        program.end()
    a.run("sync", "--wait", "saved")
    now = a.folder()["f"]
    verdict(now != OLD, f"the call gave {error}, and the file has {len(now)} of its {len(OLD)} bytes")

"""`sync` waits until changes are on two devices, and "names those that it could not ask" (docs/promises.md).
The disk of one member of three hangs, while its process goes on answering the network. The laptop saves some files, which
are all synced with the desktop. From then on every `sync` on the laptop exits 3 for "no progress", and names nobody,
while `status` says that all is safe. With CONTROL=1 that member's whole process is frozen too, and `sync` passes."""

# Needs luck.

import os
import signal
import time

from depot_lib import CONTROL, need, said, settle, verdict, world
from disks_lib import add, sh


def ext4(device):
    image = device.world.root / "image"
    sh("truncate", "-s", "400M", image)
    sh("mkfs.ext4", "-q", image)
    sh("mount", "-o", "loop", image, device.disk)


with world() as w:
    laptop, desk = w.circle(["laptop", "desk"])
    server = add(w, "server", laptop, disk=ext4)
    laptop.put("first", b"1")
    settle([laptop, desk, server])
    need(os.path.ismount(server.disk), "the disk is this script's own")
    sh("fsfreeze", "-f", server.disk)
    try:
        if CONTROL:
            server.process.send_signal(signal.SIGSTOP)
        for i in range(4):
            laptop.put(f"file{i}", os.urandom(1000 * 30 ** i))
        time.sleep(30)
        sync = laptop.attempt("sync", limit=60)
        says = laptop.status()["verdict"]
    finally:
        sh("fsfreeze", "-u", server.disk)
        server.stop(kill=True)
        sh("umount", "-l", server.disk)
    verdict(sync.returncode != 0 and b"server" not in sync.stdout + sync.stderr, f"sync: {said(sync)}; status: {says}")

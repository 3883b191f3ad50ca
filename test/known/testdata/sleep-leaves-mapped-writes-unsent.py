"""A program has written through a mapping when a sleep is announced. The device pauses its own helper, which was to have
the kernel hand those pages over, and waits for it until the time is up. The writes are not sent before the sleep.
It is a race, so five sleeps are tried.

Promised: a device holds up a sleep to send its last changes (docs/depot.md).

With CONTROL=1 the program uses write."""

# Needs luck.

import signal
import subprocess
import sys
import time

from depot_lib import CONTROL, until, verdict, world
from field_lib import Logind

WRITE = "os.write(f, b'new')" if CONTROL else "m = mmap.mmap(f, 0); m[:] = b'new'"
PROGRAM = f"import mmap, os, sys; f = os.open(sys.argv[1], os.O_{'WRONLY' if CONTROL else 'RDWR'}); {WRITE}; print(flush=True); sys.stdin.read()"

with world() as w:
    w.children = []
    try:
        (desk,) = w.organised("desk")
        logind, laptop = Logind(w), w.enter("laptop", desk)
        laptop.env["DBUS_SYSTEM_BUS_ADDRESS"] = f"unix:path={logind.path}"
        laptop.wake(mount=True)
        until(lambda: len(logind.inhibitors) >= 2, "the device follows sleep")
        unsent = []
        for name in "abcde":
            laptop.put(name, b"old")
            time.sleep(1)
            command = [sys.executable, "-c", PROGRAM, laptop.mount / name]
            w.children.append(program := subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True))
            program.stdout.readline()
            logind.announce(True)
            laptop.process.send_signal(signal.SIGSTOP)
            time.sleep(1)
            if desk.read(name) != b"new":
                unsent.append(name)
            laptop.process.send_signal(signal.SIGCONT)
            logind.announce(False)
            program.communicate()
        verdict(unsent, f"the desk lacked {unsent}")
    finally:
        for child in w.children:
            child.kill()

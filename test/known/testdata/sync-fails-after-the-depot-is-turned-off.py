"""An admin turns off a depot that is full and busy, so that its keepers are left with different parcels. None may take the
others' now, so while a member is away `sync` keeps exiting 3, though the two devices that are on have every file.

Promised: `--depot-size 0` only stops deposits (docs/reference/hubs.md).

With CONTROL=1 the depot stays on."""

# Needs luck.

import os
import time

from depot_lib import CONTROL, said, verdict, world

with world() as w:
    a, b, spare = w.organised("a", "b", "s", hubs=3, quota="3MB")
    spare.stop(), b.stop()

    def overfill(device):
        for i in range(5):
            device.put(f"{device.name}{i}", os.urandom(1000000), "saved")

    overfill(a)
    time.sleep(3)
    a.stop(), b.wake()
    overfill(b)
    a.wake()
    time.sleep(3)
    a.run("sync"), b.run("sync")
    for step in ("metered", "yes"), ("pause",), ("resume",):  # Each ends its session with the depot.
        b.run(*step)
        a.stop()
        b.attempt("sync")
    a.wake()
    if not CONTROL:
        w.admin.run("admin", "policy", "--depot-size", "0")
    tries = []
    for _ in range(3):
        time.sleep(4)
        tries.append(a.attempt("sync"))
    verdict(all(r.returncode == 3 for r in tries), said(tries[-1]))

"""A deletion is undone with no conflict, if another device made the directory a unit and a checkpoint came since.

Promised: after work apart, each side of a unit is kept whole (docs/reference/folder.md).

With CONTROL=1 there is no checkpoint, and the side that deleted becomes a conflict copy."""

# Needs luck.

import time

from field_lib import CONTROL, Pair, settle, until, verdict, world


def up(d):
    d.spawn("up", "--listen", d.addr, "--no-lan", "--history-days", "0")
    until(lambda: d.attempt("status").returncode == 0, "it starts")


with world() as w:
    pair = Pair(w)
    maker, deleter, third = devices = [pair.laptop, pair.desktop, w.join("third", pair.laptop)]
    for name in "ab":
        maker.put(f"m/{name}", name.encode())
    settle(devices)
    third.stop()
    with pair.turn(maker, online=False):
        maker.put("m/.lockboxunit", b"", wait="saved")
    with pair.turn(maker, online=False):
        up(third)
        settle([maker, third])
        third.stop()
    with pair.turn(deleter):
        deleter.run("rm", "m/b", "--wait", "saved")
    up(maker)
    up(third)
    maker.run("sync", "--wait", "deposited", "--timeout", "60s")
    settle([maker, third])
    for _ in range(0 if CONTROL else 2):  # A purge has a checkpoint made now, and not after 2,048 saves.
        for d in maker, third:
            d.run("history", "--purge", "--yes")
        until(lambda: list(maker.home.glob("store/index-*/checkpoints")), "a checkpoint is made")
        time.sleep(2)
    up(deleter)
    for _ in range(3):
        settle(devices)
        time.sleep(1)
    paths = sorted(deleter.folder())
    verdict("m/b" in paths and not any("conflict" in p for p in paths), f"the device that deleted m/b has {paths}")

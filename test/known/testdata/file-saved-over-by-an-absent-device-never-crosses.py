"""A file with one copy never crosses to a third device, once a device that then stays off has saved over it.

Promise (docs/depot.md): a file that does not fit crosses in parts, nearly a quota each turn, and a spare in a drawer seldom delays
the others. CHANGELOG.md: "a spare that stays off keeps nothing out".

The laptop saves a film of one and a half quotas. The old laptop is on once, lists it without having it, saves another such film under
that name, and goes into a drawer. The laptop and the desktop then take turns. Both list the first film, and the laptop says "Safe to
close the lid", but the desktop never gets either film.

Cause: beginPart (internal/replica/depot_parts.go) sends no part of a version with one copy that is Superseded, though its successor is
out of reach, and other members would take them.

CONTROL=1 has the old laptop save nothing.
"""
import random, time
from depot_lib import CONTROL, need, settle, verdict, world

with world() as w:
    devices = laptop, old, desktop = w.organised("laptop", "old", "desktop", quota="20MB")
    laptop.put("first.txt", b"first")
    settle(devices)
    for d in devices:
        d.stop()
    films = [random.randbytes(30_000_000) for _ in range(2)]
    laptop.wake().put("film.mp4", films[0], "saved")
    time.sleep(3)
    laptop.stop()
    old.wake().attempt("sync", "--wait", "deposited", "--timeout", "5s")
    need(any(e["path"] == "film.mp4" for e in old.json("ls")), "the old laptop lists the film")
    if not CONTROL:
        old.put("film.mp4", films[1], "saved")
    time.sleep(3)
    old.stop()

    for turn in range(6):
        laptop.wake()
        time.sleep(4)
        print("laptop:", laptop.status()["verdict"])
        laptop.stop()
        desktop.wake().attempt("sync", "--wait", "deposited", "--timeout", "5s")
        time.sleep(2)
        if desktop.read("film.mp4") in films:
            verdict(False, f"the desktop has a film after {turn + 1} turns")
        desktop.stop()
    verdict(True, "the desktop has neither film after six turns")

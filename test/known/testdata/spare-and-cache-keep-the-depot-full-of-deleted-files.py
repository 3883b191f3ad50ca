"""With a spare in a drawer, a cache leaves every deleted file in the depot, which fills for good. New files then never arrive.

Promise (docs/depot.md): with a hub, a save reaches a device that is never on with its author, and "a spare laptop in a drawer seldom
delays the others". CHANGELOG.md: "a spare that stays off keeps nothing out". `status` says that switching the others on empties it.

A laptop and a desktop with a cache take turns. The third device, which a cache needs, stays off. At each sitting the laptop makes a
scratch file of 2 MB, deletes it, and saves one document of 2 MB. So the folder is an eighth of the quota, and fits the cache fifty
times. The desktop collects at each of its sittings. After five sittings the depot is full of deleted files. From then on no such
save is deposited or reaches the desktop, however often the two take turns.

Cause: Replica.cacheLeaves (internal/replica/depot_relieve.go) has a cache leave a parcel's history alone if it waits for any member
that is not Limited, without asking when that member last called or how full the depot is. The parcel keeps one holder, so the hub
never drops it, and its depositor may not withdraw it. A cache takes no parts, so the room for those does not help.

CONTROL=1 has no spare. CONTROL=2 has the spare, and no cache.
"""
import os, random, time
from depot_lib import CONTROL, need, settle, verdict, world

SIZE = 2_000_000
CACHE = () if os.environ.get("CONTROL") == "2" else ("--cache-size", "100MB")

with world() as w:
    devices = w.organised("laptop", "desktop", *["spare"] * (not CONTROL), quota="16MB")
    laptop, desktop = devices[:2]
    laptop.put("first.txt", b"first")
    settle(devices)
    for d in devices:
        d.stop()

    def visit():
        desktop.wake(*CACHE)
        desktop.attempt("sync", "--wait", "deposited", "--timeout", "10s")
        time.sleep(3)
        has = desktop.read("deck.key") == last
        desktop.stop()
        return has

    for sitting in range(9):
        laptop.wake()
        laptop.attempt("put", "-", "scratch.bin", "--wait", "deposited", "--timeout", "5s", data=random.randbytes(SIZE))
        laptop.run("rm", "scratch.bin", "--wait", "saved")
        last = random.randbytes(SIZE)
        done = laptop.attempt("put", "-", "deck.key", "--wait", "deposited", "--timeout", "5s", data=last)
        need(done.returncode in (0, 3), "the laptop saves")
        laptop.stop()
        has = visit()
        print(f"sitting {sitting}: put exits {done.returncode}, and the desktop {'has' if has else 'lacks'} the save")
        if not has:
            break
    for _ in range(3):
        if not has:
            laptop.wake()
            laptop.attempt("sync", "--wait", "deposited", "--timeout", "5s")
            print("laptop:", laptop.status()["verdict"])
            laptop.stop()
            has = visit()
    verdict(not has, "the last save has arrived" if has else "a save of 2 MB has not arrived after three more turns of each device")

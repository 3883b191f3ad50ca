"""An import of photos uses up the device's own room in the depot, so other programs' small saves are not deposited.

Promise (docs/depot.md, When room is short): "Names, and saves of up to 1 MiB that are no part of an import: each device has a 32nd
of the quota for these, so no large file keeps them out." docs/limits.md excuses only a small file by the program that has copied.

One program copies 500 photos of 140 kB into the mount, one at a time, which is two quotas. Their names alone would fit the
device's room. Afterwards `lockbox put --wait deposited` saves ten notes of 10 kB. They are refused, and miss the next sitting.
This is what makes small saves late in `lockbox-lab bench days-photos`.

Cause: deposit.Fresh (internal/rules/deposit/lack.go) calls a save part of an import only while over 64 of its chain wait. A link that
keeps up has fewer, so beginOwn (internal/replica/depot_choose.go) gives photo after photo half of what is left of the own room, until
under two photos' worth remains. Each further name then takes a parcel of over 1 kB, which uses up that, and the shared room's rest.

CONTROL=1 copies as many files of 1.2 MB, which are too large for that room.
"""
import random, time
from depot_lib import CONTROL, need, settle, verdict, world

COUNT, SIZE = 500, 1_200_000 if CONTROL else 140_000

with world() as w:
    laptop, desktop = w.organised("laptop", "desktop", quota="32MB")
    laptop.put("photos/first.jpg", b"first")
    settle([laptop, desktop])
    desktop.stop()
    laptop.stop()
    laptop.wake(mount=True)
    time.sleep(2)
    for i in range(COUNT):
        (laptop.mount / f"photos/{i}.jpg").write_bytes(random.randbytes(SIZE))
        time.sleep(20 / COUNT)
    time.sleep(12)
    notes = {f"note{i}.txt": random.randbytes(10_000) for i in range(10)}
    refused = [p for p, data in notes.items() if laptop.attempt("put", "-", p, "--wait", "deposited", "--timeout", "3s", data=data).returncode]
    print(f"{len(refused)} of {len(notes)} notes were not called deposited.", laptop.status()["verdict"])
    laptop.stop()

    desktop.wake().attempt("sync", "--wait", "deposited", "--timeout", "20s")
    need(any(e["path"].startswith("photos/") and e.get("local") and e["size"] == SIZE for e in desktop.json("ls", "-R")), "the desktop collects")
    late = [p for p, data in notes.items() if desktop.read(p) != data]
    verdict(late, f"{len(late)} of {len(notes)} small saves have missed the next sitting" if late else "every small save is at the next sitting")

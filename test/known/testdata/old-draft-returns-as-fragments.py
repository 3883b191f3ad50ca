"""On 0.2.0, a laptop that is offline makes a directory with a file, which a program then updates and keeps open. The device is killed once the write is durable.
It is evicted, upgraded, and joins again. The update must be made to the file, whose bytes the home has. CONTROL=1 keeps the file in the root.
LOCKBOX_020_BIN names the folder with the program of 0.2.0."""

from upgrade_lib import *

if "LOCKBOX_020_BIN" not in os.environ:
    print("set-up failed: LOCKBOX_020_BIN is not set")
    sys.exit(2)
with world(Path(os.environ["LOCKBOX_020_BIN"])) as w:
    a, b = w.circle("ab", mount=True)
    b.stop()
    name, old = "db" if CONTROL else "trip/db", b"old row " * 100_000
    a.put(name, old, "saved")
    os.pwrite(os.open(a.mount / name, os.O_RDWR), b"new row ", 0)
    time.sleep(8)
    a.stop(kill=True)
    a.bin = b.bin = NEW
    b.up().run("evict", "a", "--yes")
    a.join_again(b)
    a.up().member()
    time.sleep(8)
    got = {p: a.read(p) for p in a.paths()}
    verdict(b"new row " + old[8:] not in got.values(), f"the folder has { {p: x[:16] for p, x in got.items()} }")

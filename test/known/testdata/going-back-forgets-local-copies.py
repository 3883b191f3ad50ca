"""A laptop joins again, gets a directory, and is taken back to 0.2.0. The desk edits one file and deletes another. A put of the untouched copy must
change neither. CONTROL=1 leaves out the second join. AGAIN=1 gets the directory under 0.2.0, and puts it once the laptop is upgraded again."""

from upgrade_lib import *

V020 = Path(os.environ["LOCKBOX_020_BIN"])
first, then = (V020, NEW) if os.environ.get("AGAIN") else (NEW, V020)


def switch(device, release):
    device.stop()
    device.bin = release
    device.up(False)


with world() as w:
    desk, laptop = both = w.circle("ab")
    for name in ("edited", "deleted"):
        desk.put(f"notes/{name}", b"old")
    if not CONTROL:
        desk.run("evict", laptop.id, "--yes")
        until(lambda: laptop.status()["state"] == "evicted", "the laptop hears")
        laptop.stop()
        laptop.join_again(desk)
        laptop.up(False).member()
    switch(laptop, first)
    settle(both)
    laptop.run("get", "notes", w.root / "notes")
    switch(laptop, then)
    desk.put("notes/edited", b"new")
    desk.run("rm", "notes/deleted")
    settle(both)
    print("put:", said(laptop.attempt("put", w.root / "notes", "notes")))
    settle(both)
    verdict(desk.folder() != {"notes/edited": b"new"}, f"the desk has {desk.folder()}")

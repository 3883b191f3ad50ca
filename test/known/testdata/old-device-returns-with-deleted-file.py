"""A laptop on 0.2.0 is killed just after a synced save of 2 MB, and is evicted. The file is deleted, purged and forgotten by a checkpoint. The laptop is upgraded and joins again.
The file must stay deleted. With CONTROL=1 the laptop runs this release throughout."""

# Needs luck.

from known_lib import *

with world() as w:
    desk, server = w.circle("ds")
    w.release = NEW if CONTROL else Path(os.environ["LOCKBOX_020_BIN"])
    laptop = w.join("laptop", desk).member()
    meet(w, desk, server, laptop)
    laptop.put("video", os.urandom(2_000_000))
    laptop.stop(kill=True)
    meet(w, desk, server)
    desk.run("evict", "laptop", "--yes")
    desk.run("rm", "video")
    checkpoint(desk, server)
    laptop.bin = NEW
    laptop.run("join", desk.json("invite")["code"], "--name", "laptop")
    laptop.up().member()
    meet(w, laptop, desk, server)
    verdict(soon(desk.paths, 10), f"the desk has {desk.paths()}")

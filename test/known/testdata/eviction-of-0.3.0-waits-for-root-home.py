"""Under 0.3.0, Sam evicts Ann's laptop while her desktop is off, and that is accepted. Every hub loses its disk,
and all is upgraded. Sam's refill must bring the eviction back, though the root key's home is away.
CONTROL=1 has the root key's home refill first. LOCKBOX_030_BIN names a folder with release 0.3.0."""

import os
import time
from pathlib import Path

from hubs_lib import CONTROL, NEW, org, show, verdict

with org() as w:
    w.bin = Path(os.environ["LOCKBOX_030_BIN"])
    root, sam = w.found(3), w.node("sam")
    root.run("admin", "add", "sam", "--out", w.root / "sam.key")
    sam.run("admin", "accept", w.root / "sam.key")
    desktop, laptop = w.person("ann", "desktop", "laptop")
    desktop.stop()
    laptop.stop()
    sam.run("admin", "evict", "ann", laptop.id, "--yes")
    for hub in w.hubs:
        hub.empty()
    for node in (*w.hubs, sam, root):
        node.bin = NEW
    for hub in w.hubs:
        hub.start()
    time.sleep(4)
    if CONTROL:
        root.run("admin", "refill")
    show("Sam's refill", sam.attempt("admin", "refill"))
    desktop.start()
    time.sleep(6)
    stays = laptop.id in desktop.status()["members"]
    verdict(stays, f"the evicted laptop is still a member: {stays}")

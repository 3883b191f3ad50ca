"""Sam is revoked, and every hub has heard. Later one of three hubs gets a new disk, and starts while it cannot reach the
other two. Sam runs `admin evict` on Ann's desktop. The hub must refuse him, or wait until it has caught up (H8).
CONTROL=1 restarts that hub with its disk. HUBS=1 does it with the only hub, and no cut."""

from hubs_lib import *

with org() as w:
    admin = w.found(int(os.environ.get("HUBS", 3)))
    sam = w.node("sam")
    admin.run("admin", "add", "sam", "--out", w.root / "sam.key")
    sam.run("admin", "accept", w.root / "sam.key")
    desktop, laptop, tablet = w.person("ann", "desktop", "laptop", "tablet")
    sam.run("admin", "evict", "ann", "tablet", "--yes")
    for d in (desktop, laptop, tablet):
        d.stop()
    show("revoke", admin.attempt("admin", "revoke", "sam"))
    hub, rest = w.hubs[0], w.hubs[1:]
    hub.stop() if CONTROL else hub.empty()
    w.split([hub], rest)
    sam.cut(rest)
    hub.start()
    time.sleep(3)
    show("Sam's evict", sam.attempt("admin", "evict", "ann", "desktop", "--yes"))
    w.split()
    w.ready()
    time.sleep(8)
    laptop.start()
    time.sleep(2)
    members = laptop.status()["members"]
    show("evictions", admin.attempt("admin", "evictions"))
    verdict(desktop.id not in members, f"Ann's desktop {'is still a member' if desktop.id in members else 'was evicted by the revoked admin'}")

"""An organisation starts with one hub, and adds two. The first keeps its configuration, as the manual allows. It is
started with an empty home while the others are down. It must refuse to list the fleet or sign an audit (H14).
CONTROL=1 writes its configuration again after the others were added."""

from hubs_lib import *

with org() as w:
    admin = w.found(1)
    first, added = w.hubs[0], [w.node("hub1"), w.node("hub2")]
    admin.run("admin", "hubs", "add", *(h.addr for h in added))
    for h in added:
        w.configure(h)
        h.start()
    w.ready()
    if CONTROL:
        w.configure(first)
    desktop, laptop = w.person("ann", "desktop", "laptop")
    admin.run("admin", "evict", "ann", "laptop", "--yes")
    others = w.person("bob", "desktop")
    for n in (desktop, laptop, *others, *added):
        n.stop()
    first.empty()
    first.start()
    time.sleep(4)
    listing = show("devices", admin.attempt("admin", "devices"))
    audit = w.root / "audit.csv"
    show("audit", admin.attempt("admin", "audit", "--out", audit))
    verdict(listing.returncode != 1 or audit.exists(), f"the listing exited {listing.returncode}, and an audit was {'signed' if audit.exists() else 'refused'}")

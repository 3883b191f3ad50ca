"""Sam is revoked. Every hub then loses its disk. Before the root key's home has refilled them, Sam enrols "ann", and a laptop founds a circle.
Promised: a revoked admin is not obeyed, even by a hub that has lost its disk.
What happens: the hubs know no revocation, take the circle, and go on serving it after the refill.
With CONTROL=1 the root key's home refills them first."""

from admins_lib import *

with org() as w:
    admin = w.found(3)
    sam, laptop = colleague(w, "sam"), w.node("laptop")
    w.split([sam], [admin, *w.hubs])
    admin.run("admin", "revoke", "sam")
    sam.attempt("admin", "enrol", "ann", "--out", w.root / "ann.enrol")
    for hub in w.hubs:
        hub.empty()
    for hub in w.hubs:
        hub.start()
    time.sleep(4)
    if CONTROL:
        admin.run("admin", "refill")
    if laptop.attempt("init", "--name", "laptop", "--enrol", w.root / "ann.enrol").returncode == 0:
        laptop.start()
    time.sleep(4)
    admin.attempt("admin", "refill")
    time.sleep(4)
    served = [d["name"] for d in w.devices("ann") if d["online"]]
    verdict(bool(served), f"the hubs serve these devices of the revoked admin's enrolment: {served}")

"""A new organisation enrols Ann before it starts its hubs. No hub ever stops or loses anything.
Her `offboard` must exit 0, with no claim of a loss. With CONTROL=1 she is enrolled once the hubs are up."""

from hubs_lib import *

with org() as w:
    admin = w.admin = w.node("admin")
    w.hubs = [w.node(f"hub{i}") for i in range(3)]
    admin.run("admin", "init", "--name", "Org", *(x for hub in w.hubs for x in ("--hub", hub.addr)))
    if not CONTROL:
        early = w.enrol("ann")
        w.enrol = lambda user: early
    time.sleep(2)
    for hub in w.hubs:
        w.configure(hub)
        hub.start()
    w.ready()
    w.person("ann", "desk", "laptop")
    offboard = admin.attempt("admin", "offboard", "ann", "--yes")
    verdict(offboard.returncode, said(offboard))

"""An organisation grows from one hub to four at once. Later the old hub alone loses its disk, so every circle still has two keepers.
Ann's `offboard` must exit 0, with no claim of a loss. With CONTROL=1 the admin runs `refill` once the new hubs are up."""

from hubs_lib import *

with org() as w:
    admin = w.found(1)
    w.person("ann", "desk")[0].stop()
    time.sleep(2)
    added = [w.node(f"hub{i}") for i in (1, 2, 3)]
    admin.run("admin", "hubs", "add", *(hub.addr for hub in added))
    for hub in added:
        w.configure(hub)
    for hub in added:
        hub.start()
    w.ready()
    time.sleep(12)
    if CONTROL:
        admin.run("admin", "refill")
    w.hubs[0].empty()
    w.hubs[0].start()
    w.ready()
    offboard = admin.attempt("admin", "offboard", "ann", "--yes")
    verdict(offboard.returncode, said(offboard))

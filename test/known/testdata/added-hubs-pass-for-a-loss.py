"""An organisation grows from one hub to four, with one `admin hubs add`. No disk is lost, and the first hub never stops. Ann's devices are off meanwhile.
`admin evict ann laptop` must work, and so must the offboarding of Bob, who is online, without a claim that the hubs have lost their records.
With CONTROL=1 it grows to three."""

from hubs_lib import *

with org() as w:
    admin = w.found(1)
    devices = w.person("ann", "desk", "laptop")
    w.person("bob", "pc")
    for d in devices:
        d.stop()
    time.sleep(2)
    added = [w.node(f"hub{i + 1}") for i in range(2 if CONTROL else 3)]
    admin.run("admin", "hubs", "add", *(hub.addr for hub in added))
    for hub in added:
        w.configure(hub)
        hub.start()
    w.ready()
    time.sleep(3)
    evict = show("evict", admin.attempt("admin", "evict", "ann", "laptop", "--yes"))
    offboard = show("offboard", admin.attempt("admin", "offboard", "bob", "--yes"))
    verdict(evict.returncode or offboard.returncode, f"evict exits {evict.returncode}, and offboard {offboard.returncode}")

"""Ann has used her one enrolment file on two machines, so she has two circles. One is off while the only hub is started again with an empty home.
`admin offboard ann` is run twice, and must not exit 0 while that circle is not evicted. With CONTROL=1 the hub keeps its home."""

from hubs_lib import *

with org() as w:
    admin = w.found(1)
    file = w.enrol("ann")
    w.enrol = lambda *a: file
    desktop, tablet = w.person("ann", "desktop", "tablet")
    (laptop,) = w.person("ann", "laptop")
    desktop.stop(), tablet.stop()
    time.sleep(1.5)
    (hub,) = w.hubs
    hub.stop() if CONTROL else hub.empty()
    hub.start()
    w.ready()
    admin.run("admin", "refill")
    until(lambda: w.listed(laptop).get("online"), "the laptop is back", 60)
    exits = [show("offboard", admin.attempt("admin", "offboard", "ann", "--yes")).returncode for _ in range(2)]
    desktop.start(), tablet.start()
    time.sleep(10)
    states = [d.status()["state"] for d in (desktop, tablet)]
    verdict(0 in exits and "member" in states, f"offboard exited {exits}, and the devices that were off are {states}")

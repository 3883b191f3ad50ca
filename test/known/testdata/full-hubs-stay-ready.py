"""Under the hub policy the disks of two of three hubs fill, so no device can unlock. docs/hubs.md says that such a hub
exits. At least `admin hubs` must not call them ready. CONTROL=1 fills none."""

from hubs_lib import *

with org() as w:
    admin = w.found(3, policy=True)
    (laptop,) = w.person("ann", "laptop")
    laptop.stop()
    time.sleep(2)
    for h in w.hubs[: 0 if CONTROL else 2]:
        B.fill(h)
    time.sleep(12)
    opened, r = laptop.opens()
    show("export", r)
    hubs = show("hubs", admin.attempt("admin", "hubs"))
    ready = hubs.stdout.count(b" ready ")
    verdict(not opened and ready == 3, f"the laptop {'unlocks' if opened else 'cannot unlock'}, and {ready} hubs are called ready")

"""Under the hub policy, with five hubs, Ann's sealed laptop is evicted. Its three keepers are later removed, one at a time.
Promised: `sealed_by_eviction` is `unknown` if too few keepers have word of it.
What happens: it is `no`, as if the disk opened without a share.
With CONTROL=1 one keeper stays."""

import time

from admins_lib import CONTROL, healthy, org, sealed, verdict

with org() as w:
    admin = w.found(5, policy=True)
    desk, laptop = w.person("ann", "desk", "laptop")
    sealed(w, desk, laptop)
    laptop.stop()
    admin.run("admin", "evict", "ann", "laptop", "--yes")
    for hub in w.keepers(laptop)[:2 if CONTROL else 3]:
        admin.run("admin", "hubs", "remove", hub.addr)
        time.sleep(2)
        hub.stop()
        healthy(w)
    told = w.listed(laptop)["sealed_by_eviction"]
    verdict(told == "no", f"sealed_by_eviction is {told}")

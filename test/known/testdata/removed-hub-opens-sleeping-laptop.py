"""Under the hub policy, with two hubs, Ann's laptop is off. One hub is cut off, and is removed. The laptop is then evicted, which the other hub accepts.
Promised: once an eviction is accepted, the disk and its secret together open nothing.
What happens: the removed hub still runs, has the whole share, and gives it to the laptop. Admins are told `unknown`.
With CONTROL=1 that hub is in reach when it is removed."""

from admins_lib import *

with org() as w:
    admin = w.found(2, policy=True)
    (laptop,) = w.person("ann", "laptop")
    sealed(w, laptop)
    laptop.stop()
    stays, removed = w.hubs
    CONTROL or w.split([removed], [stays, admin])
    time.sleep(10)
    admin.run("admin", "hubs", "remove", removed.addr)
    admin.run("admin", "evict", "ann", laptop.id, "--yes")
    time.sleep(2)
    w.split([removed, laptop], [stays, admin])
    opened, r = laptop.opens()
    verdict(opened, f"sealed_by_eviction is {w.listed(laptop).get('sealed_by_eviction')}, and export gives {said(r)}")

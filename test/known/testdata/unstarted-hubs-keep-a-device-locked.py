"""Under the hub policy, two hubs are listed and not yet started. A device of which both are keepers cannot unlock.
With CONTROL=1 neither is its keeper."""

from admins_lib import *

with org() as w:
    admin = w.found(3, policy=True)
    (laptop,) = w.person("ann", "laptop")
    sealed(w, laptop)
    laptop.stop()
    ranked = sorted((f"{w.hubs[0].ip}:{port}" for port in range(20000, 40000)), key=lambda addr: rank(laptop, addr))
    admin.run("admin", "hubs", "add", *(ranked[:2] if CONTROL else ranked[-2:]))
    time.sleep(2)
    opened, r = laptop.opens()
    verdict(not opened, said(r))

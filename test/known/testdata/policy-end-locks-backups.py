"""Ending the hub policy makes every backup from its time unopenable, with no warning.

Promised: under the hub policy "a copy needs the home's own secret and the hubs", and "stops opening once the device has renewed its
keys 16 times" (docs/backups.md). After `--unlock local` a sleeping device "needs the hubs once more" (docs/reference/locking.md).

With CONTROL=1 the policy stays."""

from admins_lib import *

with org() as w:
    admin = w.found(3, policy=True)
    (laptop,) = w.person("ann@example.com", "laptop")
    sealed(w, laptop)
    laptop.stop()
    backup = laptop.backup()
    laptop.start()
    if not CONTROL:
        show("policy", admin.attempt("admin", "policy", "--unlock", "local"))
        until(lambda: laptop.json("status")["unlock"] == "local", "the laptop follows")
    time.sleep(3)
    laptop.stop()
    laptop.restore(backup)
    opened, result = laptop.opens()
    verdict(not opened, f"with every hub up, export of the member's backup gives {said(result)}")

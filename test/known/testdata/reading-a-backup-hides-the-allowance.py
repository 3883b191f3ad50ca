"""Reading a backup of a home makes the hubs forget the laptop's offline allowance, which goes on working.

Promised: admins see an offline allowance (docs/travel.md), and `sealed_by_eviction` is `allowance` for a device that has taken one
and not renewed its keys since. `no` means that it does not follow the policy, is old, or used a release (docs/reference/locking.md).

With CONTROL=1 the backup is not read."""

from admins_lib import *

with org() as w:
    w.found(3, policy=True)
    (laptop,) = w.person("ann@example.com", "laptop")
    sealed(w, laptop)
    laptop.stop()
    backup = laptop.backup()
    laptop.start().run("unlock", "--offline-for", "14d")
    until(lambda: w.listed(laptop).get("offline_until"), "admins see the allowance")
    if not CONTROL:
        laptop.run("--home", backup, "export", laptop.disk / "files")
    time.sleep(5)
    need(laptop.json("status").get("offline_until"), "the laptop still has its allowance")
    seen = w.listed(laptop)
    verdict(not seen.get("offline_until"), f"admins see sealed_by_eviction={seen.get('sealed_by_eviction')}, offline_until={seen.get('offline_until')}")

"""The only hub is backed up. Ann then evicts her `laptop`, and joins a replacement of that name. With her devices off, the hub is restored from the backup.
The replacement is lost, and the admin runs `admin evict ann laptop --yes`. That must fail or evict the replacement, as it does if the backup is from just after
the first eviction, which CONTROL=1 plays."""

from hubs_lib import *

with org() as w:
    admin = w.found(1)
    (hub,) = w.hubs
    desktop, old = w.person("ann", "desktop", "laptop")
    old.stop()

    def back_up():
        hub.stop()
        return hub.backup(), hub.start(), w.ready()

    CONTROL or back_up()
    desktop.run("evict", "laptop", "--yes")
    if CONTROL:
        until(lambda: w.listed(old)["state"] == "evicted", "the hub hears")
        time.sleep(1), back_up()
    new = w.invite(desktop, "laptop")
    time.sleep(5)
    desktop.stop(), new.stop()
    hub.restore(hub.backups[0])
    hub.start()
    w.ready()
    admin.run("admin", "refill")
    r = show("evict", admin.attempt("admin", "evict", "ann", "laptop", "--yes"))
    desktop.start()
    until(lambda: w.listed(desktop).get("online"), "the desktop is back")
    time.sleep(3)
    state = w.listed(new).get("state")
    verdict(r.returncode == 0 and state == "member", f"evict exited {r.returncode}, and the lost replacement is {state}")

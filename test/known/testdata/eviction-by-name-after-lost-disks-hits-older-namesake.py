"""Ann has a desktop, a `laptop` and a phone. With the first two off, the phone admits a second `laptop`. The phone and the new laptop are lost,
and the hub loses its disk. The first two come back, and the admin evicts `phone` and `laptop` from one list.
Promised: `admin evict` takes no name that may be another device's in records that the hubs have lost.
What happens: it warns, and evicts the older laptop, which Ann still has.
With CONTROL=1 the hub keeps its disk, and the name is refused."""

from admins_lib import *
from product import settle

with org() as w:
    admin = w.found(1)
    (hub,) = w.hubs
    desktop, older, phone = w.person("ann", "desktop", "laptop", "phone")
    settle([desktop, older, phone])
    desktop.stop(), older.stop()
    newer = w.invite(phone, "laptop")
    until(lambda: w.listed(newer).get("online"), "the hub sees the new laptop")
    newer.stop(), phone.stop()
    if not CONTROL:
        hub.empty()
        hub.start()
        until(lambda: admin.attempt("admin", "refill").returncode == 0, "the hub is refilled", 90)
        healthy(w)
    desktop.start(), older.start()
    until(lambda: w.listed(desktop).get("online") and w.listed(older).get("online"), "Ann's other devices connect")
    (w.root / "lost.csv").write_text("user,device\nann,phone\nann,laptop\n")
    r = show("evict", admin.attempt("admin", "evict", "--from", w.root / "lost.csv", "--yes"))
    state = w.listed(older)["state"]
    verdict(state != "member", f"evict exited {r.returncode}, and the older laptop's state is {state}")

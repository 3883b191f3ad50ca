"""Ann starts a copy of her laptop's home from before the hub policy, while the laptop sleeps. The admin then replaces the organisation's hub in the
ordinary way. The laptop must unlock, at the latest after `admin restore-shares` (L12). CONTROL=1 only exports the copy."""

from hubs_lib import *

with org() as w:
    admin = w.found(1)
    (laptop,) = w.person("ann", "laptop")
    laptop.stop()
    backup = laptop.backup()
    admin.run("admin", "policy", "--unlock", "hub")
    laptop.start()
    until(lambda: w.listed(laptop).get("sealed_by_eviction") == "yes", "the laptop takes up the policy")
    laptop.put("new.txt", b"only here", "saved")
    laptop.stop()
    laptop.env["LOCKBOX_HOME"] = str(backup)
    if CONTROL:
        need(laptop.opens()[0], "the copy opens")
    else:
        laptop.spawn("up", "--listen", laptop.addr, "--no-lan")
        time.sleep(4)
        laptop.stop()
    laptop.env["LOCKBOX_HOME"] = str(laptop.home)
    need(laptop.opens()[0], "the real home opens at first")
    new = w.node("hub-new")
    admin.attempt("admin", "hubs", "add", new.addr)
    w.configure(new)
    new.start()
    w.ready()
    time.sleep(3)
    show("restore-shares", admin.attempt("admin", "restore-shares"))
    show("remove", admin.attempt("admin", "hubs", "remove", w.hubs[0].addr))
    time.sleep(3)
    show("export of the real home", laptop.opens()[1])
    show("restore-shares", admin.attempt("admin", "restore-shares"))
    opened, r = laptop.opens()
    verdict(not opened, f"the real home {'opens' if opened else 'does not open, even after restore-shares'}")

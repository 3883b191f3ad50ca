"""Ann has a copy of her laptop's home from before the hub policy. With the laptop off, she starts that copy once to see
that it works, and stops it. Her real home, which has a file that the copy lacks, must still unlock, at the latest after
`admin restore-shares` (D11, L12). CONTROL=1 only exports the copy."""

from hubs_lib import *

with org() as w:
    admin = w.found(3)
    (laptop,) = w.person("ann", "laptop")
    laptop.stop()
    backup = laptop.backup()
    admin.run("admin", "policy", "--unlock", "hub")
    laptop.start()
    until(lambda: w.listed(laptop).get("sealed_by_eviction") == "yes", "the laptop takes up the policy")
    laptop.put("new.txt", b"only here", "saved")
    laptop.stop()
    need(laptop.opens()[0], "the real home opens at first")
    laptop.env["LOCKBOX_HOME"] = str(backup)
    if CONTROL:
        need(laptop.opens()[0], "the copy opens")
    else:
        laptop.spawn("up", "--listen", laptop.addr, "--no-lan")
        time.sleep(4)
        laptop.stop()
    laptop.env["LOCKBOX_HOME"] = str(laptop.home)
    show("export of the real home", laptop.opens()[1])
    show("restore-shares", admin.attempt("admin", "restore-shares"))
    opened, r = laptop.opens()
    show("export of the real home", r)
    verdict(not opened, f"the real home {'opens' if opened else 'does not open, even after restore-shares'}")

"""Under the hub policy one of three hubs is out of reach. Ann's last allowance has run out, so her laptop renews its
keys when she starts it. A second or two later she runs `lockbox unlock --offline-for 14d`, is told until when the laptop
unlocks without a hub, and leaves. It must then start with no network. CONTROL=1 takes the allowance after the renewal."""

from hubs_lib import *

with org() as w:
    w.found(3, policy=True)
    (laptop,) = w.person("ann", "laptop")
    laptop.run("unlock", "--offline-for", "1s")
    laptop.stop()
    away = w.keepers(laptop)[2]
    away.cut([n for n in w.nodes if n is not away])
    time.sleep(10)
    laptop.start()
    time.sleep(12 if CONTROL else 1.5)
    r = show("unlock --offline-for 14d", laptop.attempt("unlock", "--offline-for", "14d"))
    if r.returncode:
        verdict(False, "the allowance was refused, and Ann was told")
    time.sleep(10)
    laptop.stop()
    laptop.cut(w.hubs)
    opened, export = laptop.opens()
    show("export with no hub in reach", export)
    verdict(not opened, f"the allowance was confirmed with exit 0, and the home {'opens' if opened else 'does not open'} with no hub")

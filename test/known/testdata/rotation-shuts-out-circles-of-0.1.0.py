"""Release 0.1.0 enrols Ann. All is upgraded, and nobody else is enrolled. While her laptop is off every hub loses its disk,
and is refilled. The root key is then rotated.
Promised: after a rotation circles go on working, and a sleeping laptop catches up when it wakes.
What happens: the hubs refuse her until she is enrolled again, since her admin "was revoked before a hub had heard of it".
With CONTROL=1 the key is not rotated."""

from admins_lib import *

with org() as w:
    w.bin = Path(os.environ["LOCKBOX_OLD_BIN"])
    root = w.found(3)
    ann = w.person("ann", "laptop")[0]
    ann.stop()
    w.bin = root.bin = ann.bin = NEW
    for hub in w.hubs:
        hub.empty()
        hub.bin = NEW
    for hub in w.hubs:
        hub.start()
    until(lambda: root.attempt("admin", "refill").returncode == 0, "the hubs are refilled", 90)
    healthy(w)
    time.sleep(2)
    if not CONTROL:
        root.attempt("admin", "root", "rotate", "--yes")
        healthy(w)
        time.sleep(2)
    ann.start()
    served = soon(lambda: w.listed(ann).get("online"), 10)
    verdict(not served, ann.attempt("status").stdout.decode().splitlines()[0])

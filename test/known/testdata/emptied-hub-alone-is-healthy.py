"""Under the hub policy, one of three hubs is emptied, and starts while cut off from the others. A script waits for its `/healthz`, and empties the next.
Promised: emptying hubs one at a time, waiting for `/healthz` between, is safe.
What happens: it answers 200 with no piece, so the sleeping laptop's share is lost until the root key restores it.
With CONTROL=1 there is no cut."""

import subprocess as sp
import time

from admins_lib import CONTROL, healthy, org, said, sealed, soon, until, verdict


def well(hub):
    return sp.run([*hub.ns, "curl", "-sf", "--noproxy", "*", "http://127.0.0.1:9400/healthz"], capture_output=True).returncode == 0


with org() as w:
    w.found(3, policy=True, flags=("--metrics", "127.0.0.1:9400"))
    (laptop,) = w.person("ann", "laptop")
    sealed(w, laptop)
    laptop.stop()
    first, second, third = w.hubs
    first.empty()
    CONTROL or w.split([first], [second, third])
    first.start()
    if not soon(lambda: well(first), 30):
        w.split()
        until(lambda: well(first), "/healthz answers 200")
    second.empty()
    w.split()
    second.start()
    healthy(w)
    time.sleep(5)
    opened, r = laptop.opens()
    verdict(not opened, f"export on the laptop: {said(r)}")

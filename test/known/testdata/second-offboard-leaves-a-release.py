"""A leaver's laptop is released, and she is offboarded again before it is used. It still opens.

Promised: a release lets the home unlock once, unless its user is offboarded first (docs/locking.md).

With CONTROL=1 the laptop is only evicted before the release."""

import os
import time

from hubs_lib import need, org, said, verdict

with org() as w:
    admin = w.found(3, policy=True)
    (laptop,) = w.person("ann", "laptop")
    laptop.stop()
    admin.run("admin", *(["evict", "ann", "laptop"] if os.environ.get("CONTROL") == "1" else ["offboard", "ann"]), "--yes")
    need(not laptop.opens()[0], "the eviction seals it")
    admin.run("admin", "release", "ann", "laptop", "--yes")
    time.sleep(2)
    again = admin.attempt("admin", "offboard", "ann", "--yes")
    opened = laptop.opens()[0]
    verdict(opened and again.returncode == 0, f"offboard: {said(again)}; the laptop opens: {opened}")

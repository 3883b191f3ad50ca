"""On a metered device, `cp` from the mount skips a file that another device has edited, and exits 1.

Its open fetches the edit, which has another inode number than its stat saw.

With CONTROL=1 the link is not metered."""

import os
import time

from cli_lib import CONTROL, attempt, meet, verdict, world

with world() as w:
    a, b = w.circle("ab", mount=True)
    a.put("f", b"old")
    meet(a, b)
    b.run("metered", "no" if CONTROL else "yes")
    time.sleep(2)
    a.put("f", os.urandom(3_000_000), "saved")
    time.sleep(4)
    code, out = attempt("cp f ../copy", b.mount)
    verdict(code, f"cp exits {code}: {out}")

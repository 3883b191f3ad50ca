"""b changes a file's mode, renames it, and deletes it. a starts a new circle, and restores the directory to before all that.
Promised: a new circle keeps history, and `restore --at` gives the state at that time, or fails.
What happens: it succeeds, with the file under the name that it got later. CONTROL=1 starts no new circle."""

from datetime import datetime, timezone

from operator_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("mkdir docs; echo text > docs/first", b.mount)
    level([a, b]), time.sleep(1)
    then, at = tree(b.mount), datetime.now(timezone.utc).isoformat()
    sh("chmod 770 first; mv first second; rm second", b.mount / "docs")
    level([a, b])
    a.stop(), b.stop()
    CONTROL or a.new_circle()
    a.up().member()
    r = a.attempt("restore", "docs", "--at", at, "--wait", "saved")
    verdict(r.returncode == 0 and tree(a.mount) != then, f"restore: {said(r)}; then {sorted(then)}, now {sorted(tree(a.mount))}")

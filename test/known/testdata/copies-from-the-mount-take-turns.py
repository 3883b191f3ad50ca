"""Two local copies of one file are made from the mount with `cp`. No command has ever read that path. Both are edited, and put back.
Promised: edits made apart both survive.
What happens: the second `put` replaces the first one's edit, as new local files do. That edit is then only in history.
With CONTROL=1 `lockbox cat` has read the path."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("echo old > f", a.mount)
    if CONTROL:
        a.run("cat", "f")
    copies = ["one", "two"]
    for copy in copies:
        sh(f"cp f {w.root / copy}; echo {copy} >> {w.root / copy}", a.mount)
    for copy in copies:
        a.run("put", w.root / copy, "f")
    lost = [copy for copy in copies if not any(copy.encode() in data for data in a.folder().values())]
    verdict(lost, f"the folder lacks the edits of {lost}")

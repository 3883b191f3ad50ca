"""Two local copies of a binary file are made from the mount. One is changed and put back, and the result is read. Then the other is put.
Promised: edits made apart both survive.
What happens: the second `put` replaces the first one's edit, which is then only in history. A copy that was made after the reading makes the same calls.
With CONTROL=1 nothing reads the file in between."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("printf old > f", a.mount)
    copies = ["one", "two"]
    for copy in copies:
        sh(f"cp f {w.root / copy}; printf {copy} > {w.root / copy}", a.mount)
    a.run("put", w.root / "one", "f")
    if not CONTROL:
        a.run("cat", "f")
    a.run("put", w.root / "two", "f")
    lost = [copy for copy in copies if copy.encode() not in a.folder().values()]
    verdict(lost, f"the folder lacks the edits of {lost}")

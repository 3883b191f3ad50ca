"""Another device's unread edit is kept. B edits a file. A deletes its directory, and puts there a link that leads out of the folder.
The edit is then only in history. With CONTROL=1 the link leads to a directory in the folder."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh(f"mkdir site v2 {w.root}/v2; for d in site v2 {w.root}/v2; do echo old > $d/page; done", a.mount)
    sync(a, b)
    sh("echo edit >> site/page", b.mount)
    sync(b, a)
    sh(f"rm -r site; ln -s {'v2' if CONTROL else w.root / 'v2'} site", a.mount)
    sync(a, b)
    verdict(not any(b"edit" in data for data in b.folder().values()), f"B has {b.folder()}")

"""`rsync --delete` updates a project on the mount. It adds `a/new`, then deletes `z/old`, and then copies a file slowly. B must not see the deletion without `a/new`,
as no one on A could. With CONTROL=1 it is `--delete-after`."""

from known_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    a.shell("mkdir -p p/z; echo text > p/z/old")
    settle([a, b])
    shell("mkdir -p p/a p/z; echo text > p/a/new; head -c 3000000 /dev/urandom > p/z/slow", w.root)
    rsync = sp.Popen(["rsync", "-a", "--bwlimit=300", "--delete-after" if CONTROL else "--delete", w.root / "p", a.mount])
    seen = None
    while rsync.poll() is None and not seen:
        here = (a.mount / "p/a/new").exists()
        time.sleep(2)
        there = b.paths()
        seen = here and "p/z/old" not in there and "p/a/new" not in there
    need(rsync.wait() == 0, "rsync ends")
    verdict(seen, f"2 s after A had the new file, B had {there}")

"""A file is synced on a laptop and a desktop. The laptop is mislaid and evicted, and the desktop saves the file again. The laptop joins again, and the desktop dies
before the new content has come. The laptop reads the file at its synced version. It must still do so once the owner has evicted the dead desktop, as the manual says to.
CONTROL=1 leaves the laptop merely off."""

from circle_lib import *

with world() as w:
    a, l = w.circle("al")
    synced = os.urandom(1_000_000)
    a.put("thesis.bin", synced, "all")
    l.stop()
    if not CONTROL:
        a.run("evict", "l", "--yes", "--wait")
    a.put("thesis.bin", os.urandom(3_000_000), "saved")
    if not CONTROL:
        need(rejoin(l, a).returncode == 0, "join")
    a.stop()
    up(a, "--upload-limit", "50kB")
    up(l)
    time.sleep(8)
    a.stop(kill=True)
    time.sleep(8)
    print("before the eviction it reads as the synced version:", l.attempt("cat", "thesis.bin").stdout == synced)
    l.run("evict", "a", "--yes")
    time.sleep(5)
    r = l.attempt("cat", "thesis.bin")
    l.stop()
    export = l.attempt("export", w.root / "out")
    verdict(r.stdout != synced, f"cat: exit {r.returncode} {r.stderr!r}; export: {said(export)}")

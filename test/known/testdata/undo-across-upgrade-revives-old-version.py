"""Under 0.1.0, a edits f while the others are off. All are upgraded and meet, and b edits f again.
An undo of a from before its edit must leave b's later edit alone, with no copy beside it (K8). CONTROL=1 has no upgrade."""

from upgrade_lib import *

with world(NEW if CONTROL else OLD) as w:
    a, b, c = w.circle("abc")
    b.put("f", b"v1")
    settle([a, b, c])
    time.sleep(2)
    since = time.strftime("%Y-%m-%d %H:%M:%S")
    time.sleep(2)
    b.stop(), c.stop()
    a.put("f", b"v2", "saved")
    a.stop()
    for d in (a, b, c):
        d.bin = NEW
        d.up(False)
    settle([a, b, c])
    need(b.folder() == {"f": b"v2"}, "b has a's edit")
    b.put("f", b"v3")
    settle([a, b, c])
    b.run("evict", "a", "--yes")
    print(said(b.attempt("restore", "--device", "a", "--since", since)))
    verdict(b.folder() != {"f": b"v3"}, f"the folder is {b.folder()}")

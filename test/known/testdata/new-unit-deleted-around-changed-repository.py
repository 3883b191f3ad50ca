"""One device marks p as a unit and deletes it, while another changes p/.git. Only the changed files are left of the repository.
With CONTROL=1, p is not marked."""

import time

from known_lib import CONTROL, meet, verdict, world

with world() as w:
    a, b = w.circle("ab")
    for path in "p/f", "p/.git/HEAD", "p/.git/config":
        a.put(path, b"1")
    meet(w, a, b)
    b.stop()
    if not CONTROL:
        a.put("p/.lockboxunit", b"", wait="saved")
    a.run("rm", "-r", "p", "--wait", "saved")
    a.stop(), b.up()
    for path in "p/f", "p/.git/new":
        b.put(path, b"2", wait="saved")
    a.up()
    meet(w, a, b), time.sleep(12), meet(w, a, b)
    paths = b.paths()
    verdict(any(p.endswith("/new") and p[:-3] + "HEAD" not in paths for p in paths), str(paths))

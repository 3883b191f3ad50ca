"""A unit's change that was lost before it synced comes back in a conflict, unreadable, and `sync` then fails on every member.

Promised (docs/promises.md; docs/reference/folder.md, "Units"): a save that loses its only copy before it is synced replaces nothing,
and `sync` fails for it once.  Every device shows a unit in a state that one device really had, and each side of a conflict is whole.

Here a changes a unit with no network.  b changes it too, and loses its content before that has been sent.  When they meet, b's lost
side is copied all the same, and takes the unit's name from a's sound one.  It lists a file that no device can read, beside the old
version of a file that changed with it.  `sync` fails on every member until someone deletes that file.

CONTROL=1 leaves out a's change, so that there is no conflict.
"""

# Needs luck.

import shutil
from histories_lib import *

with world() as w:
    a, b, c = devices = w.circle("abc", *w.org())
    first, ours, theirs = {".lockboxunit": b"", "index": b"first"}, {"index": b"from a"}, {"index": os.urandom(999), "data": os.urandom(5000000)}
    put_tree(a, "store", first)
    settle(devices)
    off(c)
    a.run("pause")
    if not CONTROL:
        put_tree(a, "store", ours, "saved")
    b.run("limit", "--upload", "100kB")
    put_tree(b, "store", theirs, "saved")
    time.sleep(1.5)
    b.stop(kill=True)
    shutil.rmtree(b.home / "store/chunks")
    b.up().run("limit", "--upload", "0")
    time.sleep(1)
    a.run("resume")
    time.sleep(4)
    c.up()
    until(lambda: all(d.status()["peers_online"] == 2 for d in devices), "devices connect")
    for _ in range(3):
        failed = [r for d in devices if (r := d.attempt("sync", "--timeout", "8s")).returncode]
    sides = {}
    for path, data in folder(c).items():
        sides.setdefault(path.split("/")[0], {})[path.split("/")[1]] = data
    for top, files in sides.items():
        print(top, {f: x if isinstance(x, int) else x[:6] for f, x in files.items()})
    torn = [top for top in sides if sides[top] not in (first, first | ours, first | theirs)]
    verdict(torn or failed, f"{len(torn)} of {len(sides)} sides are not whole, and the third sync fails on {len(failed)} of 3 devices" + "".join(": " + said(r) for r in failed[:1]))

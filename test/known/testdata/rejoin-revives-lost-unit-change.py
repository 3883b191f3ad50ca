"""A device that joins again revives a long-lost change to a unit, and `sync` then fails on every member.

Promised (docs/promises.md): a save that loses its only copy before it is synced replaces nothing, and `sync` fails for it once.
A device that joins again keeps the folder as it showed it: a change that it was holding takes no effect.  A unit's conflict copy is whole.

Here b adds a file to a unit with no network, and loses its content.  `sync` reports that once, and then passes everywhere, with the
unit as it was.  Later b is evicted and joins again.  Every device now lists a conflict copy of the unit with a file that none can
read, `status` says that a file may be lost, and `sync` fails on all of them until someone deletes it.

CONTROL=1 makes the directory an ordinary one, and no unit.
"""

# Needs luck.

import shutil
from histories_lib import *


def syncs():
    until(lambda: all(d.status()["peers_online"] == 2 for d in devices), "devices connect")
    for _ in range(3):
        got = [d.attempt("sync", "--wait", "all") for d in devices]
        if not any(r.returncode for r in got):
            break
    return [r for r in got if r.returncode]


with world() as w:
    a, b, c = devices = w.circle("abc")
    put_tree(a, "store", {"marker" if CONTROL else ".lockboxunit": b"", "old": b"old"})
    settle(devices)
    before = folder(a)
    b.run("pause")
    b.put("store/new", os.urandom(50000), "saved")
    b.stop()
    shutil.rmtree(b.home / "store/chunks")
    b.up().run("resume")
    need(not syncs() and all(folder(d) == before for d in devices), "the loss is not settled")
    b.stop()
    a.run("evict", "b", "--yes")
    b.run("join", a.json("invite")["code"], "--name", "b2")
    b.up()
    time.sleep(3)
    failed, added = syncs(), {p: x for p, x in folder(c).items() if p not in before}
    print("new on c:", added)
    verdict(failed or added, f"after the join, c lists {len(added)} more files, and sync fails on {len(failed)} of 3 devices" + "".join(": " + said(r) for r in failed[:1]))

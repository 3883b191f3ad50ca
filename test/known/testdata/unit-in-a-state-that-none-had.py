"""A device is rolled back to a snapshot, and changes a unit in three runs before it meets a peer. The change that it had made
after the snapshot then merges with those, and the unit is in a state that no device had. With CONTROL=1 it has two runs."""

import os
import shutil

from commands_lib import CONTROL, settle, verdict, world

with world() as w:
    a, b = w.circle("ab")
    a.put("store.app/first", b"1")
    a.put("store.app/second", b"2")
    a.stop()
    # In a snapshot a file keeps its time of birth, as it does under another link.
    shutil.copytree(a.home, w.root / "backup", ignore=shutil.ignore_patterns("root-record"))
    os.link(a.home / "root-record", w.root / "backup/root-record")
    a.up()
    a.put("store.app/forgotten", b"3")
    a.stop(), b.stop()
    shutil.rmtree(a.home)
    os.rename(w.root / "backup", a.home)
    for run in range(2 if CONTROL else 3):
        a.up()
        a.put("store.app/later", str(run).encode(), wait="saved")
        a.stop()
    a.up(), b.up()
    settle([a, b]), settle([a, b])
    names = sorted(a.folder())
    top = lambda name: {p.split("/")[0] for p in names if p.endswith("/" + name)}
    verdict(top("forgotten") & top("later") or not top("forgotten"), str(names))

"""Once an upgraded device removes a unit's marker, a connected 0.3.0 device's next deletion there is undone.

Promised: a change that has synced shows on every device, and only work apart makes conflicts.
An edit in its place becomes a conflict copy that has only the edited file.

It builds 0.3.0 from the checkout's history, unless LOCKBOX_030_BIN names a folder with it.
With CONTROL=1 the marker stays."""

import os
from pathlib import Path

from upgrade_lib import CONTROL, settle, sh, tree, verdict, world

with world() as w:
    (new,) = w.circle(["new"], mount=True)
    w.bin = Path(os.environ.get("LOCKBOX_030_BIN", w.root / "release"))
    if not w.bin.exists():
        w.bin.mkdir()
        sh("bash", "-c", f"git archive 51f15d88 | tar xC {w.bin} && cd {w.bin} && go build ./cmd/lockbox")
    old = w.join("old", new, mount=True).member()
    for name in "a", "b", ".lockboxunit":
        new.put(f"u/{name}", b"")
    if not CONTROL:
        new.run("rm", "u/.lockboxunit")
    settle([new, old])
    old.run("rm", "u/b")
    for _ in range(3):
        settle([new, old])
    paths = sorted(tree(old.mount))
    verdict("u/b" in paths, f"after `rm u/b`, the folder has {paths}")

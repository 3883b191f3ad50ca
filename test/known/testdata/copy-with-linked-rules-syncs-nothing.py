"""A project has `ln -s .gitignore .lockboxignore`, as the manual suggests. `cp -a` copies the link, then 72 MB of files that no rule covers, then
`.gitignore`. B must get those files. With CONTROL=1 `.lockboxignore` is a plain file."""

import os

from mount_lib import CONTROL, need, sh, sync, verdict, world

with world() as w:
    a, b = w.circle("ab", mount=True)
    # A tmpfs numbers files as they are made, and cp goes by those numbers.
    sh("mkdir src; mount -t tmpfs none src; mkdir src/p", w.root)
    source = w.root / "src/p"
    sh("echo .env > .lockboxignore" if CONTROL else "ln -s .gitignore .lockboxignore", source)
    sh("echo text > notes; for name in big more; do head -c 36000000 /dev/urandom > $name; done; echo .env > .gitignore", source)
    order = [os.path.basename(line.rstrip("'")) for line in sh(f"cp -av {source} .", a.mount).splitlines()]
    need(order == ["p", ".lockboxignore", "notes", "big", "more", ".gitignore"], f"cp went in the order {order}")
    sync(a, b)
    names = sorted(os.listdir(b.mount / "p"))
    verdict(not {"notes", "big", "more"} <= set(names), f"B has {names}")

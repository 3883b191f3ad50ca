"""A file of the folder is bound alone on the `.lockboxignore` of a project outside, as a container's volume may be.
`cp -rL` copies the project into the folder, and 72 MB come before the rules. B must not get `.env`. With CONTROL=1 the rules are a plain file."""

import os

from mount_lib import CONTROL, need, sh, sync, verdict, world

with world() as w:
    a, b = w.circle("ab", mount=True)
    # A tmpfs numbers files as they are made, and cp goes by those numbers.
    sh("mkdir src; mount -t tmpfs none src; mkdir -p src/p/app", w.root)
    source = w.root / "src/p"
    sh("for name in big more; do head -c 36000000 /dev/urandom > app/$name; done; echo SECRET > app/.env", source)
    sh(f"echo .env > rules; touch {source}/.lockboxignore; {'cp' if CONTROL else 'mount --bind'} rules {source}/.lockboxignore", a.mount)
    sync(a, b)
    order = [os.path.basename(line.rstrip("'")) for line in sh(f"cp -rLv {source} q", a.mount).splitlines()]
    need(max(order.index("big"), order.index(".env")) < order.index(".lockboxignore"), f"cp went in the order {order}")
    sync(a, b)
    names = sorted(os.listdir(b.mount / "q/app"))
    verdict(".env" in names, f"cp went in the order {order}, and B has {names} in q/app")

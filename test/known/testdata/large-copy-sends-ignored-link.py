"""A project's `.env` is a symbolic link to a file of another name, and its rules cover `.env`. `cp -rL` copies a 36 MB file, then `.env`, then the rules.
B must not get `.env`. With CONTROL=1 `.env` is a plain file."""

import os
import subprocess

from mount_lib import CONTROL, need, sh, sync, verdict, world

with world() as w:
    a, b = w.circle("ab", mount=True)
    # A tmpfs numbers files as they are made, and cp goes by those numbers.
    sh("mkdir src; mount -t tmpfs none src; mkdir src/p; echo SECRET > src/production", w.root)
    env = "cp ../production .env" if CONTROL else "ln -s ../production .env"
    sh(f"head -c 36000000 /dev/urandom > big; {env}; head -c 36000000 /dev/urandom > more; echo .env > .lockboxignore", w.root / "src/p")
    said = subprocess.run(["cp", "-rLv", w.root / "src/p", a.mount], capture_output=True, text=True, check=True).stdout
    order = [os.path.basename(line.rstrip("'")) for line in said.splitlines()]
    need(order == ["p", "big", ".env", "more", ".lockboxignore"], f"cp went in the order {order}")
    sync(a, b)
    names = sorted(os.listdir(b.mount / "p"))
    verdict(".env" in names, f"B has {names}")

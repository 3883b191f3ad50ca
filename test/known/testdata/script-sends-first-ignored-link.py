"""A project's `.env` is a symbolic link to a file of another name, and its rules cover `.env`. A script that follows links copies `.env`, then 72 MB
of other files, then the rules. B must not get `.env`. With CONTROL=1 `.env` is a plain file.
The control isolates the link, and not its being first: this is large-copy-sends-ignored-link by a script."""

import os

from mount_lib import CONTROL, Program, sh, sync, verdict, world

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh(f"mkdir p; echo SECRET > production; cd p; {'cp' if CONTROL else 'ln -s'} ../production .env; echo text > notes; echo .env > .lockboxignore", w.root)
    sh("for name in big more; do head -c 36000000 /dev/urandom > p/$name; done", w.root)
    order = [".env", "notes", "big", "more", ".lockboxignore"]
    script = Program()
    script(f"import shutil; os.mkdir('{a.mount}/p')\nfor name in {order}: shutil.copy('{w.root}/p/' + name, '{a.mount}/p/' + name)")
    script.end()
    sync(a, b)
    names = sorted(os.listdir(b.mount / "p"))
    verdict(".env" in names, f"B has {names}")

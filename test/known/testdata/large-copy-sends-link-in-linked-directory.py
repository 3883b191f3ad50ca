"""`lib` is a link to a directory, whose rules cover its `.env`, which is a link too. `cp -rL` gets there after 36 MB. B must not get `.env`.
With CONTROL=1 `.env` is a plain file."""

from mount_lib import CONTROL, sh, sync, verdict, world

with world() as w:
    a, b = w.circle("ab", mount=True)
    # A tmpfs numbers files as they are made, and cp goes by those numbers.
    sh("mkdir src; mount -t tmpfs none src; cd src; mkdir p vault; echo SECRET > production; head -c 36000000 /dev/urandom > p/big", w.root)
    rest = "head -c 9000000 /dev/urandom > more; echo .env > .lockboxignore"
    env = "cp ../production .env" if CONTROL else "ln -s ../production .env"
    sh(f"ln -s ../vault p/lib; cd vault; {env}; {rest}", w.root / "src")
    sh(f"cp -rL p {a.mount}", w.root / "src")
    sync(a, b)
    sent = sorted(path for path in b.folder() if path.endswith(".env"))
    verdict(bool(sent), f"B has {sent}")

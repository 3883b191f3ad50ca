"""`mkdir q; cp -a p/. q` copies 36 MB, then a plain `.env`, and then the rules that cover it. B must not get `.env`. With CONTROL=1 `cp` makes the directory."""

from mount_lib import CONTROL, sh, sync, verdict, world

with world() as w:
    a, b = w.circle("ab", mount=True)
    # A tmpfs numbers files as they are made, and cp goes by those numbers.
    sh("mkdir src; mount -t tmpfs none src; cd src; mkdir p vault; echo SECRET > production; head -c 36000000 /dev/urandom > p/big", w.root)
    rest = "head -c 9000000 /dev/urandom > more; echo .env > .lockboxignore"
    sh(f"cp ../production .env; {rest}", w.root / "src/p")
    CONTROL or sh("mkdir q", a.mount)
    sh(f"cp -a p/. {a.mount}/q", w.root / "src")
    sync(a, b)
    sent = sorted(path for path in b.folder() if path.endswith(".env"))
    verdict(bool(sent), f"B has {sent}")

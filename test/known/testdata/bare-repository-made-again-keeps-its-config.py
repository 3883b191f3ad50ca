"""What no rule covers is synced. A has an ordinary repository too. It clones a bare repository, deletes it, and clones it again at once. Its `config` is then ignored for good,
and B's copy has none. With CONTROL=1 more than ten seconds pass first."""

# Needs luck.

from mount_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("git init -q src; git -C src -c user.name=u -c user.email=u@example.com commit -q --allow-empty -m one", w.root)
    clone = f"git clone -q --bare {w.root}/src r.git"
    sh(f"git clone -q {w.root}/src other; {clone}", a.mount)
    sync(a, b)
    time.sleep(12 if CONTROL else 0)
    sh(f"rm -rf r.git; {clone}", a.mount)
    sync(a, b)
    verdict(not (b.mount / "r.git/config").exists(), f"B has {sorted(os.listdir(b.mount / 'r.git'))}")

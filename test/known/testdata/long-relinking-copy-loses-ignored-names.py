"""One file has the names `a`, `b` and 180 that `*.log` covers. A second `cp -a` deletes and links each again, for over ten seconds.
It must succeed, and leave every name. With CONTROL=1 there are 20 logs."""

# Needs luck.
# A fast machine links all the names before the hold ends.

from mount_lib import CONTROL, need, sh, sync, tree, verdict, world

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("mkdir src; mount -t tmpfs none src; mkdir src/p", w.root)
    source = w.root / "src/p"
    sh(f"echo text > a; for i in $(seq {20 if CONTROL else 180}); do ln a $i.log; done; ln a b; echo '*.log' > .lockboxignore", source)
    sh(f"cp -a {source} .", a.mount, check=False)
    sync(a, b)
    need(tree(a.mount / "p") == tree(source), "the first copy is not whole")
    said = sh(f"cp -a {source} .", a.mount, check=False)
    sync(a, b)
    gone = set(tree(source)) - set(tree(a.mount / "p"))
    verdict(bool(gone), f"{len(gone)} names are gone; cp failed {said.count('cannot')} times")

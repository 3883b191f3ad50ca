"""A repository is put during `git merge --autostash`, and again once that is aborted and the stashed edit is thrown away.
The next commit in a fresh copy must not bring that edit back. With CONTROL=1 it is put only afterwards."""

from mount_lib import *

GIT = "export GIT_EDITOR=true GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_NAME=u GIT_{AUTHOR,COMMITTER}_EMAIL=u@example.com; c() { echo $2 > $1; git add $1; git commit -qm $2; }; "
MAKE = "git init -qb main one; cd one; c f first; c g first; git checkout -qb topic; c f theirs; c g theirs; git checkout -q main; c f ours; c g ours; "

with world() as w:
    a, b = w.circle("ab")
    sh(GIT + MAKE + "c h clean; echo discarded > h; ! git merge --autostash topic", w.root)
    if not CONTROL:
        a.run("put", w.root / "one", "r")
    sh(GIT + "git merge --abort; git checkout h", w.root / "one")
    a.run("put", w.root / "one", "r")
    sync(a, b)
    b.run("get", "r", w.root / "fresh")
    out = sh(GIT + "c k next", w.root / "fresh")
    h = (w.root / "fresh/h").read_text()
    verdict(h != "clean\n", f"the commit says {out!r}, and h has {h!r}")

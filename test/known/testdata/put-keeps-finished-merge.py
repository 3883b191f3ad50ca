"""A repository is put during a merge, and again once the merge is aborted. A fresh copy must not be in a merge, which its next commit would record. With CONTROL=1 it is put only afterwards."""

from mount_lib import *

GIT = "export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_NAME=u GIT_{AUTHOR,COMMITTER}_EMAIL=u@example.com; c() { echo $1 > f; git add f; git commit -qm $1; }; "

with world() as w:
    a, b = w.circle("ab")
    sh(GIT + "git init -qb main one; cd one; c first; git checkout -b topic; c theirs; git checkout main; c ours; ! git merge topic", w.root)
    if not CONTROL:
        a.run("put", w.root / "one", "r")
    sh(GIT + "git merge --abort", w.root / "one")
    a.run("put", w.root / "one", "r")
    sync(a, b)
    b.run("get", "r", w.root / "fresh")
    parents = sh(GIT + "c next; git log -1 --format=%p", w.root / "fresh").split()
    verdict(len(parents) != 1, f"the next commit has the parents {parents}")

"""Two devices each have a local copy of a repository. A commits to `topic`, and goes back to `main`. B, out of reach, only checks out `topic`. Each runs `put`. They meet,
and another file is committed in a fresh copy. That commit must not undo A's. With CONTROL=1 A stays on `topic`."""

from mount_lib import *

GIT = "export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_NAME=u GIT_{AUTHOR,COMMITTER}_EMAIL=u@example.com; c() { echo $1 > $1; git add $1; git commit -qm $1; }; "

with world() as w:
    a, b = w.circle("ab")
    sh(GIT + "git init -qb main one; cd one; c first; git branch topic", w.root)
    a.run("put", w.root / "one", "r")
    sync(a, b)
    b.run("get", "r", w.root / "two")
    cut()
    sh(GIT + "git checkout topic; c work" + ("" if CONTROL else "; git checkout main"), w.root / "one")
    a.run("put", w.root / "one", "r", "--wait", "saved")
    time.sleep(1.5)
    sh(GIT + "git checkout topic", w.root / "two")
    b.run("put", w.root / "two", "r", "--wait", "saved")
    heal()
    settle([a, b]), settle([a, b])
    b.run("get", "r", w.root / "fresh")
    changed = sh(GIT + "c next; git show --name-status --format=", w.root / "fresh").split()
    need("next" in changed, f"the commit is made: {changed}")
    verdict(changed != ["A", "next"], f"`git add next; git commit` made the changes {changed}")

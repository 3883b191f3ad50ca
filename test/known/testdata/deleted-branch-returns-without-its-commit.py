"""Apart, A runs `git fetch --prune`, which deletes a remote branch, and `git gc --prune=now`, and B then deletes a tag. After they meet, git should still work in the repository.
With CONTROL=1 B does nothing."""

from mount_lib import *

GIT = "export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_NAME=u GIT_{AUTHOR,COMMITTER}_EMAIL=u@example.com; "

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh(GIT + "git init -qb main up; cd up; git commit -qm one --allow-empty; git tag v1; git checkout -qb topic; git commit -qm topic --allow-empty; git checkout -q main", w.root)
    sh(GIT + f"git clone -q --no-local {w.root}/up r", a.mount)
    sh("git branch -D topic", w.root / "up")
    sync(a, b)
    cut()
    sh(GIT + "git fetch -q --prune; git gc -q --prune=now", a.mount / "r")
    time.sleep(1)
    CONTROL or sh(GIT + "git tag -d v1", b.mount / "r")
    heal()
    settle([a, b]), settle([a, b])
    said = sh(GIT + "git log --all --format=%s; git gc -q", a.mount / "r", check=False)
    verdict("fatal" in said, f"`git log --all; git gc` say {said!r}")

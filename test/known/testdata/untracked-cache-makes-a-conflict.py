"""A commits, while B, apart, only runs `git status`. That should make no conflict. But with core.untrackedCache it changes the size of the index.
With CONTROL=1 that setting is off."""

from mount_lib import *

GIT = "export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_NAME=u GIT_{AUTHOR,COMMITTER}_EMAIL=u@example.com; "

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh(GIT + f"git init -qb main r; cd r; touch f; git add f; git commit -qm first; git config core.untrackedCache {not CONTROL}", a.mount)
    sync(a, b)
    cut()
    sh(GIT + "git commit -qm a --allow-empty", a.mount / "r")
    sh(GIT + "git status", b.mount / "r")
    heal()
    settle([a, b])
    sync(a, b)
    copies = [p.name for p in (a.mount / "r").glob(".git *")]
    verdict(copies, f"the conflict copies are {copies}")

"""A commits an edit and a new file while B is out of reach. B commits nothing: in one repository it runs `git stash; git stash pop`, in one it starts a commit and gives up at the message,
and in one it looks at another branch and comes back. They meet, and A commits another file. That commit should not undo A's first.
With CONTROL=1 B only runs `git status`."""

from mount_lib import *

GIT = "export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_NAME=u GIT_{AUTHOR,COMMITTER}_EMAIL=u@example.com; "
WAYS = {
    "stash-pop": "echo w >> h; git stash; git stash pop",
    "aborted-commit": "echo w >> h; git add h; ! GIT_EDITOR=true git commit",
    "there-and-back": "git checkout other; git checkout main",
}

with world() as w:
    a, b = w.circle("ab", mount=True)
    for r in WAYS:
        sh(GIT + f"git init -qb other {r}; cd {r}; echo one | tee f g h; git add .; git commit -qm one; git branch main; git rm h; git commit -qm other; git checkout main", a.mount)
    sync(a, b)
    cut()
    for r in WAYS:
        sh(GIT + "echo two > f; echo new > new; git add .; git commit -qm two", a.mount / r)
    time.sleep(1)
    for r, steps in WAYS.items():
        sh(GIT + ("git status" if CONTROL else steps), b.mount / r)
    heal()
    settle([a, b]), settle([a, b])
    changed = {r: sh(GIT + "echo three > g; git add g; git commit -qm three; git show --name-status --format=", a.mount / r).split() for r in WAYS}
    verdict(any("new" in c or "f" in c for c in changed.values()), f"`git add g; git commit` made the changes {changed}")

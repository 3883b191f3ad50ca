"""A local repository whose refs are packed is `put`. Another device commits to main on its mount. The local repository gets a commit and a `git gc`, and is put again.
Both commits should be on some branch in the folder.
With CONTROL=1 the second `git gc` is left out."""

from mount_lib import *

GIT = "export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_NAME=u GIT_{AUTHOR,COMMITTER}_EMAIL=u@example.com; "

with world() as w:
    a, b = w.circle("ab", mount=True)
    local = w.root / "local"
    sh(GIT + "git init -qb main local; cd local; echo 1 > f; git add .; git commit -qm one; git gc -q", w.root)
    a.run("put", local, "p")
    sync(a, b)
    sh(GIT + "echo b > b; git add b; git commit -qm on-mount", b.mount / "p")
    sync(b, a)
    sh(GIT + "echo a > a; git add a; git commit -qm local" + ("" if CONTROL else "; git gc -q"), local)
    print(a.run("put", local, "p").decode().strip())
    sync(a, b)
    got = sh(GIT + "git log --branches --format=%s", b.mount / "p").split()
    verdict(not {"local", "on-mount"} <= set(got), f"the folder's branches have {got}; conflicts: {a.run('conflicts').decode().strip()!r}")

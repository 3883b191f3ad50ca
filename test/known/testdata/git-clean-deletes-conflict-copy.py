"""Two devices commit apart, and the other side's repository becomes a conflict copy in the working tree. `git clean -fd` must not delete it.
With CONTROL=1 nothing is cleaned."""

from mount_lib import *

GIT = "export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_NAME=u GIT_{AUTHOR,COMMITTER}_EMAIL=u@example.com; "

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh(GIT + "git init -qb main r; git -C r commit -qm first --allow-empty", a.mount)
    sync(a, b)
    cut()
    for device in a, b:
        sh(GIT + f"git commit -qm {device.name} --allow-empty", device.mount / "r")
    heal()
    settle([a, b])
    sync(a, b)
    if not CONTROL:
        sh(GIT + "git clean -qfd", a.mount / "r")
    kept = sh(GIT + 'for r in .git*; do git --git-dir="$r" log --format=%s; done', a.mount / "r").split()
    verdict(not {"a", "b"} <= set(kept), f"the repositories have the commits {kept}")

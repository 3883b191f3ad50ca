"""During A's `git commit`, B's COMMIT_EDITMSG arrives. A's commit-msg hook then copies the message with `cp`. The commit must succeed, with A's message.
With CONTROL=1 B writes none."""

from mount_lib import CONTROL, sh, sync, verdict, world

GIT = "export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_NAME=u GIT_{AUTHOR,COMMITTER}_EMAIL=u@example.com; "

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh(GIT + "git init -qb main --template= r; cd r; git commit -q --allow-empty -m one", a.mount)
    sync(a, b)
    theirs = b.mount / "r/.git/COMMIT_EDITMSG"
    (w.root / "hooks").mkdir()
    hook = w.root / "hooks/commit-msg"
    hook.write_text(f"#!/bin/sh\nsleep 1\n{'' if CONTROL else f'echo from-b > {theirs}'}\nsleep 1\ncp $1 {w.root}/message\n")
    hook.chmod(0o755)
    said = sh(GIT + f"git -c core.hooksPath={hook.parent} commit -q --allow-empty -m mine; git log -1 --format=%s", a.mount / "r", check=False)
    verdict(said != "mine\n", f"git says {said!r}")

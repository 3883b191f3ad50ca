"""While a git runs a hook, another device writes a message in that repository, as its git would. The hook then touches the message.
The commit must keep the one that it was given. With CONTROL=1 the hook touches nothing."""

from known_lib import *

GIT = "export GIT_CONFIG_GLOBAL=/dev/null GIT_{AUTHOR,COMMITTER}_NAME=u GIT_{AUTHOR,COMMITTER}_EMAIL=u@example.com; "

with world() as w:
    a, b = w.circle("ab", mount=True)
    a.shell(GIT + "git init -qb main r; git -C r commit -qm first --allow-empty")
    meet(w, a, b)
    hook, began, go = w.root / "commit-msg", w.root / "began", w.root / "go"
    hook.write_text(f"#!/bin/sh\ntouch {began}\nfor _ in $(seq 900); do [ -e {go} ] && break; sleep 0.1; done\n" + ("" if CONTROL else "touch $1\n"))
    hook.chmod(0o755)
    commit = sp.Popen(["bash", "-c", GIT + f"git -C r -c core.hooksPath={w.root} commit -qm mine --allow-empty"], cwd=a.mount)
    try:
        until(began.exists, "the hook runs")
        meet(w, a, b)
        b.shell("echo theirs > r/.git/COMMIT_EDITMSG")
        meet(w, b, a)
    finally:
        go.touch()
    need(commit.wait(60) == 0, "the commit is made")
    subject = a.shell(GIT + "git -C r log -1 --format=%s").strip()
    verdict(subject != "mine", f"the commit says {subject!r}")

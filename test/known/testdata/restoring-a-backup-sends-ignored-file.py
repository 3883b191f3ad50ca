"""The manual's backup and restore of the files sends an ignored file to the other devices.

Promised: no later change of rules sends an ignored file. Only `unignore` sends one that no rule covers (docs/reference/ignoring.md).

The laptop has an ignored `.env`. The desktop then drops the rule, and `.env` stays ignored, as promised. Ann backs up with `get /`,
deletes the project by mistake, and restores with `put --replace BACKUP /`, as docs/backups.md says.

With CONTROL=1 the rule stays."""

from operator_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("echo .env > .lockboxignore; mkdir project; echo code > project/main; echo password > project/.env", a.mount)
    level([a, b])
    if not CONTROL:
        b.put(".lockboxignore", b"*.log\n")
    level([a, b])
    need(a.json("status")["ignored"] == 1 and "project/.env" not in b.paths(), "the file is still ignored")
    a.run("get", "/", w.root / "backup")
    a.run("rm", "-r", "project")
    print("put:", said(a.attempt("put", "--replace", w.root / "backup", "/")))
    level([a, b])
    verdict("project/.env" in b.paths(), f"the other device reads project/.env as {b.read('project/.env')}")

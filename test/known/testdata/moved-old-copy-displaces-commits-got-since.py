"""`put` of a moved, untouched repository sets its branch back, if the device has since got the newer commit.

Promised: `put` of an untouched copy leaves the folder's newer work alone (docs/reference/commands.md).
Ann gets a repository and moves the copy. Bob commits, and Ann gets that into a second copy. She puts the first.
Its old state takes the name, and Bob's commit is only in a conflict copy.

With CONTROL=1 she makes no second copy."""

from cli_lib import CONTROL, commit, do, meet, said, verdict, world

with world() as w:
    a, b = w.circle(["a", "b"], mount=True)
    do("git init -q g", b.mount)
    commit(b.mount / "g", "one")
    meet(a, b)
    a.run("get", "g", "first")
    do("mv first moved")
    commit(b.mount / "g", "two")
    meet(a, b)
    if not CONTROL:
        a.run("get", "g", "second")
    put = a.attempt("put", "moved", "g")
    log = do("git log --format=%s", a.mount / "g").split()
    verdict("two" not in log, f"the branch has {log}; put: {said(put)}")

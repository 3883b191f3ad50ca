"""B deletes a directory with its rules. A's local copy still has both, and gets a new file that they cover.
`put` should not send it. With CONTROL=1 the copy's rules are edited first."""

from known_lib import *

with world() as w:
    a, b = w.circle("ab")
    local = w.root / "copy" / "dir"
    local.mkdir(parents=True)
    (local / ".lockboxignore").write_text("*.env\n")
    a.run("put", local.parent, "t"), settle([a, b])
    b.run("rm", "-r", "t/dir"), settle([a, b])
    (local / "new.env").write_text("secret")
    if CONTROL:
        (local / ".lockboxignore").write_text("*.env\n\n")
    a.run("put", local.parent, "t"), settle([a, b])
    files = b.contents()
    verdict("t/dir/new.env" in files, f"B has {files}")

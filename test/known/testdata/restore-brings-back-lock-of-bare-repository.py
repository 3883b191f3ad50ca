"""A bare git repository gets a push, and is deleted and restored. The next push must work. With CONTROL=1 the repository is called s.git, and not s."""

from mount_lib import *

GIT = "git -c user.name=a -c user.email=a@b"
with world() as w:
    a, b = w.circle("ab", mount=True)
    bare = a.mount / "d" / ("s.git" if CONTROL else "s")
    sh(f"git init -q --bare -b main {bare}; git init -q -b main r; cd r; {GIT} commit -q --allow-empty -m1; git push -q {bare} main", w.root)
    sync(a, b)
    a.run("rm", "-r", "d")
    a.run("restore", "d")
    sync(a, b)
    locks = [p for p in a.folder() if p.endswith(".lock")]
    pushed = sh(f"{GIT} commit -q --allow-empty -m2; git push -q {bare} main; echo exit $?", w.root / "r")
    verdict("exit 0" not in pushed, f"locks {locks}; the push said {pushed[:200]!r}")

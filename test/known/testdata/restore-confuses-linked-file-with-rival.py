"""Apart, A and B each make d/a, and A gives its file the second name d/e. The files are deleted one by one, and the directory is restored.
Each name must have its own bytes again. With CONTROL=1 it deletes with `lockbox rm -r`. LINK_FIRST=1 deletes d/e first."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("mkdir d", a.mount)
    sync(a, b)
    cut()
    sh("echo A > d/a; ln d/a d/e", a.mount), time.sleep(1), sh("echo B > d/a", b.mount)
    time.sleep(1.5)
    heal()
    settle([a, b]), settle([a, b])
    time.sleep(2)
    before = a.folder()
    need(len(set(before.values())) == 2, f"there is a conflict: {before}")
    order = "d/e d/a" if os.environ.get("LINK_FIRST") else "d/a d/e"
    a.run("rm", "-r", "d") if CONTROL else sh(f"rm {order} d/a?*; rmdir d", a.mount)
    restored = a.attempt("restore", "d")
    after = a.folder()
    verdict(any(after.get(p) != before[p] for p in ("d/a", "d/e")), f"had {before}; restore exited {restored.returncode}, and gave {after}")

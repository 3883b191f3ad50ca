"""A file with two names is edited on two devices apart, and then gets a third name, which has no conflict copy. The directory's files are deleted one by one, each copy before its
file, and the directory is restored. Both edits must come back. With CONTROL=1 the file gets no third name."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("mkdir d; echo 0 > d/f.txt; ln d/f.txt d/g.txt", a.mount)
    sync(a, b)
    cut()
    sh("echo A >> d/f.txt", a.mount), sh("echo B >> d/f.txt", b.mount)
    heal()
    settle([a, b]), settle([a, b])
    if not CONTROL:
        sh("ln d/f.txt d/h.txt", a.mount)
    edits = set(a.folder().values())
    need(len(edits) == 2, f"there is a conflict: {edits}")
    sh("export LC_ALL=C; rm d/*; rmdir d", a.mount)
    restored = a.attempt("restore", "d")
    verdict(set(a.folder().values()) != edits and restored.returncode == 0, f"restore exited {restored.returncode}, and gave {a.folder()}")

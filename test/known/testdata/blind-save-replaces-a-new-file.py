"""B makes a file. A program on A that has never looked at the name then writes its own there.
B's should stay as a conflict copy. With CONTROL=1 B has saved it twice."""

from known_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    b.shell("echo first > f; echo B > f" if CONTROL else "echo B > f"), settle([b, a])
    a.shell("echo A > f")
    files = a.contents()
    verdict(b"B\n" not in files.values(), f"the folder has {files}")

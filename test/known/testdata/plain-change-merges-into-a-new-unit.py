"""While two devices are apart, A makes a directory a unit and changes one file in it, and B changes another.
Each side should stay whole. With CONTROL=1 both know of the unit before they part."""

from known_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    a.shell("mkdir u; echo old | tee u/f > u/g" + "; touch u/.lockboxunit" * CONTROL), settle([a, b])
    w.split([a], [b])
    a.shell("touch u/.lockboxunit; " * (not CONTROL) + "echo A >> u/f"), b.shell("echo B >> u/g")
    w.split()
    settle([a, b]), settle([a, b])
    files = a.contents()
    verdict(b"A" in files["u/f"] and b"B" in files["u/g"], f"the folder has {files}")

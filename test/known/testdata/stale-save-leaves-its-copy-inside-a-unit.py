"""A unit is in a state that a device had. A program overwrites a marked unit's file without having read another device's edit.
The conflict copy is made inside the unit. With CONTROL=1 the program reads the edit first."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("mkdir book; touch book/.lockboxunit; echo old > book/page", a.mount)
    sync(a, b)
    sh("echo B >> book/page", b.mount)
    sync(b, a)
    sh(("read -d '' text < book/page; " if CONTROL else "") + "echo A > book/page", a.mount)
    sync(a, b)
    inside = os.listdir(b.mount / "book")
    verdict(any("conflict" in name for name in inside), f"the unit has {inside}")

"""Work by turns makes no conflict copies.

One device makes a bundle with a symbolic link. The other saves it as programs do: it copies the bundle, moves the old one
aside, gives the copy its name, and deletes the old one. A conflict copy of the link appears beside the bundle.

With CONTROL=1 the link is a plain file.
"""

from known_lib import CONTROL, meet, verdict, world

with world() as w:
    a, b = w.circle("ab", mount=True)
    a.shell("mkdir x.app; echo a >x.app/a; " + ("echo l >x.app/l" if CONTROL else "ln -s a x.app/l"))
    meet(w, a, b)
    b.shell("cp -r x.app t; echo z >t/z; mv x.app old; mv t x.app; rm -r old")
    meet(w, a, b)
    names = a.shell("ls").splitlines()
    verdict(names != ["x.app"], f"the folder has {names}")

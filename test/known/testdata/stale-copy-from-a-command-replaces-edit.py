"""A copy that `lockbox cat` gave is edited, and copied into the mount after another device's edit.
The other device's edit must stay as a conflict copy. With CONTROL=1 the copy is read on the mount."""

from known_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    b.shell("echo one > f"), settle([a, b])
    old = w.root / "old"
    old.write_bytes(((a.mount / "f").read_bytes() if CONTROL else a.run("cat", "f")) + b"a longer line from A\n")
    b.shell("echo B >> f"), settle([b, a])
    a.shell(f"cp {old} f")
    files = a.contents()
    verdict(b"one\nB\n" not in files.values(), f"the folder has {files}")

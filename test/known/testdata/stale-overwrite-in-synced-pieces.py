"""A stale copy is written over a file in place, in pieces that are each synced.
The other device's edit must stay as a conflict copy. With CONTROL=1 the pieces are not synced."""

from known_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    b.shell("echo one > f"), settle([a, b])
    old = w.root / "old"
    old.write_bytes((a.mount / "f").read_bytes() + b"a longer line from A\n")
    b.shell("echo B >> f"), settle([b, a])
    a.shell(f"dd if={old} of=f bs=4 conv=notrunc" + ("" if CONTROL else " oflag=sync"))
    files = a.contents()
    verdict(b"one\nB\n" not in files.values(), f"the folder has {files}")

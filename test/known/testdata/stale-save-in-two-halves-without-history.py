"""With history off, a stale copy is put back by deleting the file and making it again, as mv from another disk does.
The other device's edit must stay as a conflict copy. With CONTROL=1 history is on."""

from known_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    if not CONTROL:
        a.restart("--history-days", "0")
    b.shell("echo one > f"), settle([a, b])
    old = w.root / "old"
    old.write_bytes((a.mount / "f").read_bytes() + b"a longer line from A\n")
    b.shell("echo B >> f"), settle([b, a])
    a.shell(f"rm f; sleep 3; cp {old} f")
    files = a.contents()
    verdict(b"one\nB\n" not in files.values(), f"the folder has {files}")

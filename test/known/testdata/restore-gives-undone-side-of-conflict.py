"""A and B edit a file apart, and A undoes B, which ends the conflict. A then deletes the file and restores it. It must have A's bytes, with no copy.
With CONTROL=1 a minute passes after the undo."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("echo old > f", a.mount)
    sync(a, b)
    time.sleep(2)
    since = time.strftime("%Y-%m-%d %H:%M:%S")
    cut()
    sh("echo mine > f", a.mount), time.sleep(1), sh("echo thief > f", b.mount)
    heal()
    settle([a, b]), settle([a, b])
    a.run("restore", "--device", "b", "--since", since)
    sync(a, b)
    need(a.folder() == {"f": b"mine\n"}, f"the undo ends the conflict: {a.folder()}")
    time.sleep(62 if CONTROL else 0)
    a.run("rm", "f")
    a.run("restore", "f")
    verdict(a.folder() != {"f": b"mine\n"}, f"restore gave {a.folder()}")

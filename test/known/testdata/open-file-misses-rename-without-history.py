"""A keeps no history. A program there has written to `draft`, and keeps it open. B renames `draft` over `final`, and syncs. The program then closes it.
The save should follow the rename, and leave one file, `final`, with the edit. With CONTROL=1 A keeps history."""

# Needs luck.

from known_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    CONTROL or a.restart("--history-days", "0")
    a.shell("echo draft > draft; echo older > final")
    settle([a, b])
    with open(a.mount / "draft", "r+b", buffering=0) as f:
        f.write(b"EDIT!")
        # Starting a program here would close a copy of the file, and so save it.
        os.rename(b.mount / "draft", b.mount / "final")
        until(lambda: a.read("final") != b"older\n", "the rename arrives")
        time.sleep(3)
    settle([a, b]), settle([a, b])
    files = b.contents()
    verdict(files != {"final": b"EDIT!\n"}, f"the folder has {files}")

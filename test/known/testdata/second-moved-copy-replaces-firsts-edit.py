"""Two local copies of one file are moved, and edited. The second `put` replaces the first one's edit, with no conflict copy.
With CONTROL=1 they stay where `get` wrote them."""

from cli_lib import *

with world() as w:
    a, b = w.circle("ab")
    a.put("docs/note", b"old\n")
    for name in "one", "two":
        a.run("get", "docs", name)
    copies = ["one", "two"] if CONTROL else [shutil.move(name, name + "-moved") for name in ("one", "two")]
    for copy in copies:
        do(f"echo {copy} >> {copy}/note")
        a.attempt("put", f"{copy}/note", "docs/note")
    verdict(not any(b"one" in data for data in a.folder().values()), f"the folder has {a.folder()}")

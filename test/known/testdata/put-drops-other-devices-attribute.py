"""A local copy gains one extended attribute, and the folder's file another. After `put` the file must have both. With CONTROL=1 the local copy is edited instead."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    a.put("file", b"text")
    local = w.root / "local"
    a.run("get", "file", local)
    sync(a, b)
    os.setxattr(b.mount / "file", "user.theirs", b"1")
    sync(b, a)
    local.write_text("edited") if CONTROL else os.setxattr(local, "user.mine", b"1")
    a.run("put", local, "file")
    sync(a, b)
    names = os.listxattr(b.mount / "file")
    verdict("user.theirs" not in names, f"the file has {names}")

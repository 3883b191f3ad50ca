"""`get` writes into a directory that exists, which then gains an extended attribute. `put` must save that. With CONTROL=1 `get` makes the directory."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    a.put("dir/file", b"text")
    local = w.root / "local"
    if not CONTROL:
        local.mkdir()
    a.run("get", "dir", local)
    os.setxattr(local, "user.tag", b"1")
    a.run("put", local, "dir")
    sync(a, b)
    names = os.listxattr(b.mount / "dir")
    verdict("user.tag" not in names, f"the directory has {names}")

"""A project is unpacked onto the mount. `.env` comes first, then 40 MB of other files, and after a pause the rules that cover `.env`.
The other device must not get it. With CONTROL=1 the other files have 4 MB."""

from known_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    files = {".env": b"TOKEN=secret\n", **{f"data{i}": os.urandom(100_000 if CONTROL else 1_000_000) for i in range(40)}, ".lockboxignore": b".env\n"}
    (w.root / "p").mkdir()
    for name, data in files.items():
        (w.root / "p" / name).write_bytes(data)
    sh("tar", "cf", w.root / "p.tar", "-C", w.root, "--no-recursion", "p", *(f"p/{name}" for name in files))
    a.shell(f"(head -c -20000 {w.root}/p.tar; sleep 5; tail -c 20000 {w.root}/p.tar) | tar x")
    settle([a, b]), settle([a, b])
    need("p/data39" in b.paths(), "the project arrives")
    got = b.read("p/.env")
    verdict(got == files[".env"], f"the other device reads {got}")

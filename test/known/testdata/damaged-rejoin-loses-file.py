"""A saves files while B is off. One block of its index is then zeroed, though `export` still gives every file. It is evicted, and joins the same circle again.
It must keep the files, or warn before it acts. With CONTROL=1 the index is whole."""

from upgrade_lib import *

with world() as w:
    a, b = w.circle("ab")
    a.put("notes", b"first")
    b.stop(), a.stop()
    a.up().member()
    saved = {name: os.urandom(2000) for name in ("thesis", "notes")}
    for name, data in saved.items():
        a.put(name, data, "saved")
    a.stop()
    segment = max(a.home.glob("store/index-*/*.seg"))
    data = segment.read_bytes()
    CONTROL or segment.write_bytes(bytes(min(len(data), 4096)) + data[4096:])
    a.run("export", a.disk / "before")
    need(tree(a.disk / "before") == saved, "the damaged home exports every file")
    b.up().member()
    b.run("evict", "a", "--yes")
    joined = a.attempt("join", b.json("invite")["code"], "--name", "a")
    need(joined.returncode == 0, said(joined))
    a.up().member()
    settle([a, b]), settle([a, b])
    kept = [a.read(path) for path in a.paths()]
    lost = [name for name, data in saved.items() if data not in kept]
    verdict(lost and b"damage" not in joined.stderr, f"the folder has {a.paths()}, without the bytes of {lost}; `join` gave {said(joined)}")

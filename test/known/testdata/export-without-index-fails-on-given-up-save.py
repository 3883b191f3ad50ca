"""A new file is half sent, and its only holder then loses its store, so the circle gives it up. B later
loses its index. B must not list the file again, nor fail `export` over it. With CONTROL=1 B keeps its index."""

from known_lib import *

with world() as w:
    a, b, c = w.circle("abc")
    a.put("x", b"x")
    settle([a.restart("--upload-limit", "10kB"), b, c])
    a.put("f", os.urandom(20 << 20), "saved")
    until(lambda: "f" in b.paths() and "f" in c.paths(), "the others list f")
    a.stop()
    shutil.rmtree(a.home / "store")
    a.restart()
    until(lambda: b.paths() == ["x"], "f is given up")
    time.sleep(5)
    for d in a, b, c:
        d.attempt("sync", "--wait", "all", "--timeout", "3s")
        d.run("history", "--purge", "--yes")
    time.sleep(5)
    a.stop(), b.stop(), c.stop()
    need(b.attempt("export", w.root / "before").returncode == 0, "the export passes at first")
    CONTROL or next(b.home.glob("store/index-*/table.manifest")).unlink()
    export = b.attempt("export", w.root / "out")
    listed = b.up().member().paths()
    a.up(), c.up(), time.sleep(5)
    verdict(export.returncode or "f" in listed, f"B lists {listed}, and with the others {b.paths()}; export: {said(export)}")

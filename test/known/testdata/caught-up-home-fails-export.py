"""A syncs a file that it saved earlier, is killed, and loses its newest segment, which has only marks. It starts, and catches up with B.
It has every file, so `export` and `join` must not say that some are lost. With CONTROL=1 the segment stays."""

from disks_lib import *

with world() as w:
    b, a = w.circle("ba")
    a.put("shared", os.urandom(30000), "all")
    a.stop(), b.stop(), start(a)
    a.put("later", os.urandom(30000), "saved")
    a.stop()
    before = set(index(a).glob("*.seg"))
    start(b), start(a), settle([a, b])
    time.sleep(18)
    a.stop(kill=True)
    newest = max(index(a).glob("*.seg"))
    need(newest not in before, "the marks have a segment of their own")
    if not CONTROL:
        newest.unlink()
    for _ in range(2):
        start(a), member(a), settle([a, b])
        a.run("sync", "--wait", "all"), a.run("verify")
        need(a.folder() == b.folder() and len(a.folder()) == 2, "A has every file")
        a.stop()
    export = a.attempt("export", w.root / "out")
    b.run("evict", a.id, "--yes")
    join = a.attempt("join", b.json("invite")["code"], "--name", "a2")
    need(join.returncode == 0, said(join))
    verdict(export.returncode or join.stderr, f"export exits {export.returncode} {export.stderr[:70]!r}; join says {join.stderr[:120]!r}")

"""A saves five files offline, is killed, and loses its newest segment. It starts, saves another file, is stopped, and is evicted.
After it joins again the files must be back, or something must have warned. With CONTROL=1 it does not start."""

from disks_lib import *

with world() as w:
    b, a = w.circle("ba")
    a.put("shared", os.urandom(30000))
    a.stop(), b.stop(), start(a)
    files = {f"f{i}": os.urandom(30000) for i in range(5)}
    for name, data in files.items():
        a.put(name, data, "saved")
    a.stop(kill=True)
    max(index(a).glob("*.seg")).unlink()
    if not CONTROL:
        start(a), a.put("later", os.urandom(30000), "saved"), a.stop()
    start(b), b.run("evict", a.id, "--yes")
    export = a.attempt("export", w.root / "out")
    join = a.attempt("join", b.json("invite")["code"], "--name", "a2")
    need(join.returncode == 0, said(join))
    start(a), member(a, 30), settle([a, b])
    verify, lost = a.attempt("verify"), sorted(set(files) - set(a.folder()))
    verdict(
        lost and export.returncode == verify.returncode == 0 and not join.stderr,
        f"export exits {export.returncode}; join says {join.stderr[:60]!r}; {lost} are gone; verify exits {verify.returncode}",
    )

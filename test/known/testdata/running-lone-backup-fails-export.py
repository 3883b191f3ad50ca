"""A lone device's home is copied in the order of names while it runs, and a file is saved between `store` and `synced`. The copy
has every file that there was when it began, so `export` and `verify` should pass. With CONTROL=1 nothing is saved meanwhile."""

from known_lib import *

with world() as w:
    (a,) = w.circle("a")
    a.put("early", b"early", "saved")
    a.restart()
    copy = w.root / "copy"
    copy.mkdir()
    for entry in sorted(p for p in a.home.iterdir() if p.name != "api.sock"):
        sh("cp", "-a", entry, copy)
        if entry.name == "store":
            CONTROL or a.put("late", b"late", "saved")
            time.sleep(25)  # A large store takes this long to copy.
    a.restore(copy)
    export = a.attempt("export", w.root / "out")
    need((w.root / "out/early").read_bytes() == b"early", "the export is whole")
    verify = a.up().attempt("verify")
    verdict(export.returncode or verify.returncode, f"export: {said(export)}; verify: {said(verify)}")

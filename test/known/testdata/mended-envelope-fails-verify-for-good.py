"""A lone device has one damaged envelope, which `verify` mends. Later its index is rebuilt. Every file is whole, so `verify` and
`export` must pass, at least in the next run. With CONTROL=1 the index stays."""

from known_lib import *

with world() as w:
    (a,) = w.circle("a")
    files = {f"f{i}": os.urandom(20000) for i in range(5)}
    for name, data in files.items():
        a.put(name, data, "saved")
    a.stop()
    segment = min(a.home.glob("store/index-*/*.seg"))
    data = bytearray(segment.read_bytes())
    envelopes = [at for at in range(len(data)) if data[at : at + 4] == b"\xf5LB1" and data[at + 12 : at + 13] == b"E"]
    data[envelopes[-3] + 60] ^= 1
    segment.write_bytes(data)
    a.up().attempt("verify")
    a.run("verify")
    time.sleep(3)
    a.stop()
    CONTROL or next(a.home.glob("store/index-*/table.manifest")).unlink()
    a.up().attempt("verify")
    verify = a.restart().attempt("verify")
    need(a.contents() == files, "every file is whole")
    a.stop()
    export = a.attempt("export", w.root / "out")
    verdict(verify.returncode or export.returncode, f"export exits {export.returncode}; verify: {said(verify)}")

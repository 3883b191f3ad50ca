"""A saves five files offline and is killed. Its newest segment then loses the last three. The files must all be there, or `export`
or `verify` must fail. With CONTROL=1 the segment stays whole."""

from disks_lib import *

with world() as w:
    a, b = w.circle("ab")
    a.put("shared", os.urandom(30000))
    a.stop(), b.stop(), start(a)
    files = {f"f{i}": os.urandom(30000) for i in range(5)}
    for name, data in files.items():
        a.put(name, data, "saved")
    a.stop(kill=True)
    segment = max(index(a).glob("*.seg"))
    # The five saves are its last records, each followed by its mark.
    data = segment.read_bytes()
    envelopes = [at for at in range(len(data)) if data[at : at + 4] == b"\xf5LB1" and data[at + 12 : at + 13] == b"E"]
    need(len(envelopes) >= 5, "the segment has the saves")
    CONTROL or os.truncate(segment, envelopes[-3])
    export = a.attempt("export", w.root / "out")
    start(b), start(a), member(a, 30), settle([a, b])
    verify, lost = a.attempt("verify"), sorted(set(files) - set(a.folder()))
    verdict(lost and export.returncode == verify.returncode == 0, f"{lost} are gone; export exits {export.returncode}; verify: {said(verify)}")

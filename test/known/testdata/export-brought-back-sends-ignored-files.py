"""A's project has two ignored files. One's rule is at the project's top, and the other's is above that. The project is exported.
B copies the export onto its mount, and puts one of the export's directories.
Promised: the content of an ignored file is never sent.
What happens: the mount does not heed the export's list, and `put` reads no rules file above what it is given. A gets both files.
With CONTROL=1 B puts the export's top."""

from mount_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("mkdir -p work/p/d; echo '*.key' > work/.lockboxignore; echo '*.env' > work/p/.lockboxignore", a.mount)
    sh("echo shared > plain; echo secret | tee above.key > own.env", a.mount / "work/p/d")
    settle([a, b])
    need(not any(b"secret" in data for data in b.folder().values()), "the files were not ignored")
    a.stop()
    out = w.root / "out"
    a.run("export", out, "--path", "work/p")
    if CONTROL:
        b.run("put", out, "whole", "--wait", "saved")
    else:
        sh(f"cp -r {out} copied", b.mount)
        b.run("put", out / "d", "part", "--wait", "saved")
    a.up()
    sync(b, a)
    got = {path: data for path, data in a.folder().items() if not path.startswith("work/")}
    need(b"shared\n" in got.values(), "nothing has come back")
    sent = [path for path, data in got.items() if b"secret" in data]
    verdict(sent, f"B has sent {sent}")

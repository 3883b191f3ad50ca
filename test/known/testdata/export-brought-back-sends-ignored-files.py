"""A's project has two ignored files. One's rule is at the project's top, and the other's is above that. The project is exported.
B brings the export onto its mount through a pipe, with `tar`.
Promised: the content of an ignored file is never sent.
What happens: the mount cannot see where the files come from, and takes the export's list for no rules file. A gets the second file.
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
        sh(f"mkdir copied; tar c -C {out} . | tar x -C copied", b.mount)
    a.up()
    sync(b, a)
    got = {path: data for path, data in a.folder().items() if not path.startswith("work/")}
    need(b"shared\n" in got.values(), "nothing has come back")
    sent = [path for path, data in got.items() if b"secret" in data]
    verdict(sent, f"B has sent {sent}")

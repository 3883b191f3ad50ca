"""`a`, `y.log`, `z.log` and `b` are one file, and the rules cover `*.log`. After a first `cp -a` the rule is dropped at the source, and `cp -a` runs again.
No change of rules sends an ignored file, so B must get neither log. With CONTROL=1 `y.log` is a file of its own."""

from mount_lib import CONTROL, need, sh, sync, verdict, world

with world() as w:
    a, b = w.circle("ab", mount=True)
    # A tmpfs numbers files as they are made, and cp goes by those numbers.
    sh("mkdir src; mount -t tmpfs none src; mkdir src/p", w.root)
    source = w.root / "src/p"
    sh(f"echo text > a; {'cp' if CONTROL else 'ln'} a y.log; ln a z.log; ln a b; echo '*.log' > .lockboxignore", source)
    sh(f"cp -a {source} .", a.mount)
    sync(a, b)
    need(not any(path.endswith(".log") for path in b.folder()), "the first copy sent a log")
    sh("echo '*.tmp' > .lockboxignore", source)
    said = sh(f"cp -a {source} .", a.mount, check=False)
    sync(a, b)
    sh("echo SECRET | tee -a p/y.log >> p/z.log", a.mount)
    sync(a, b)
    there = b.folder()
    sent = sorted(path for path, data in there.items() if b"SECRET" in data)
    verdict(any(path.endswith(".log") for path in there), f"B has {sorted(there)}, and the secret in {sent}; cp failed {said.count('cannot')} times")

"""While `tar` unpacks a project, a synced file with two names is moved over `p/config`, and from there to `p/.env`. The rules come, and cover that.
B must not get a secret that is then written to it. With CONTROL=1 the archive has `p/.env`, and the file is moved straight there."""

import subprocess

from mount_lib import CONTROL, sh, sync, verdict, world

with world() as w:
    a, b = w.circle("ab", mount=True)
    first = "p/.env" if CONTROL else "p/config"
    sh(f"mkdir -p src/p; cd src; echo old > {first}; echo .env > p/.lockboxignore; tar cf ../p.tar -b1 --no-recursion p {first} p/.lockboxignore", w.root)
    sh("echo template > sample; ln sample other", a.mount)
    sync(a, b)
    archive = (w.root / "p.tar").read_bytes()
    rules = archive.index(b"p/.lockboxignore")
    tar = subprocess.Popen(["tar", "x", "-b1"], cwd=a.mount, stdin=subprocess.PIPE, bufsize=0)
    tar.stdin.write(archive[:rules])
    sh(f"until test -s {first}; do sleep 0.1; done; mv sample {first}", a.mount)
    CONTROL or sh("mv p/config p/.env", a.mount)
    tar.communicate(archive[rules:])
    sync(a, b)
    sh("echo SECRET >> p/.env", a.mount)
    sync(a, b)
    sent = sorted(path for path, data in b.folder().items() if b"SECRET" in data)
    verdict(bool(sent), f"B has the secret in {sent}")

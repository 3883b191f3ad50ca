"""While `tar` unpacks, a synced file with two names is moved over `p/.env`, and a program opens that to append. B edits the file. The rules come, and the
program writes a secret. `p/.env` must have it, and B must not. With CONTROL=1 the program opens the file after the rules have come.
The fault shows without B's edit too, as in parted-name-loses-open-writers-bytes. The edit is here because it defeated a fix for that."""

import subprocess
import time

from mount_lib import CONTROL, Program, sh, sync, verdict, world

with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("mkdir -p src/p; cd src; echo old > p/.env; echo .env > p/.lockboxignore; tar cf ../p.tar -b1 --no-recursion p p/.env p/.lockboxignore", w.root)
    sh("echo template > sample; ln sample other; echo '*.log' > .lockboxignore", a.mount)
    sync(a, b)
    archive = (w.root / "p.tar").read_bytes()
    rules = archive.index(b"p/.lockboxignore")
    tar = subprocess.Popen(["tar", "x", "-b1"], cwd=a.mount, stdin=subprocess.PIPE, bufsize=0)
    tar.stdin.write(archive[:rules])
    sh("until test -s p/.env; do sleep 0.1; done; mv sample p/.env; ls -l other", a.mount)
    p, opening = Program(), f"f = open('{a.mount}/p/.env', 'a')"
    CONTROL or p(opening)
    time.sleep(1)
    sh("echo B >> other", b.mount)
    time.sleep(1.5)
    tar.communicate(archive[rules:])
    time.sleep(1)
    CONTROL and p(opening)
    p("f.write('SECRET'); f.close()")
    p.end()
    sync(a, b)
    here, sent = (a.mount / "p/.env").read_bytes(), sorted(path for path, data in b.folder().items() if b"SECRET" in data)
    verdict(bool(sent) or b"SECRET" not in here, f"p/.env has {here}, and B has the secret in {sent}")

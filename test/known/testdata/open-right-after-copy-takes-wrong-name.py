"""While `tar` unpacks, a synced file with two names is moved over `p/.env`, and a program has the name `other` open to append. Right after `tar`, the shell
appends to `p/.env`, which must get the bytes, and B must not. With CONTROL=1 the program has closed the file by then."""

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
    tar = subprocess.Popen(["bash", "-c", "tar x -b1; echo LATER >> p/.env"], cwd=a.mount, stdin=subprocess.PIPE, bufsize=0)
    tar.stdin.write(archive[:rules])
    sh("until test -s p/.env; do sleep 0.1; done; mv sample p/.env; ls -l other", a.mount)
    p = Program()
    p(f"f = open('{a.mount}/other', 'a')")
    CONTROL and p("f.close()")
    tar.communicate(archive[rules:])
    time.sleep(1)
    p("f.close()")
    p.end()
    sync(a, b)
    here, there = (a.mount / "p/.env").read_bytes(), b.folder()["other"]
    verdict(b"LATER" not in here or b"LATER" in there, f"p/.env has {here}, and other has {there} on B")

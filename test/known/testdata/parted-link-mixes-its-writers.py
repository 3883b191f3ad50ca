"""While `tar` unpacks a project, a synced file that is also called `other` is moved over `p/.env`. It is open for appending when the rules come and part the names.
First one program has both names open. Then a shell opens `p/.env`, leaves it to a child and exits. Each write must go to the name that was opened, and no other.
With CONTROL=1 the files are opened after the rules have come."""

import os
import subprocess
import time

from mount_lib import CONTROL, Program, need, sh, sync, verdict, world


def both_names(top):
    """Opens the files, and returns a function that writes to them. So does exited_opener."""
    p = Program()
    p(f"env, other = open('{top}/p/.env', 'a'), open('{top}/other', 'a')")
    return lambda: (p("other.write('PUBLIC'); other.close()"), p("env.write('SECRET'); env.close()"), p.end())


def exited_opener(top):
    script = "exec 3>> p/.env; cat <&0 >&3 &"
    shell = subprocess.Popen(["bash", "-c", script], cwd=top, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    need(shell.wait() == 0, "the shell opens the file")

    def write():
        shell.communicate(b"SECRET")
        sh("echo -n PUBLIC >> other", top)

    return write


with world() as w:
    a, b = w.circle("ab", mount=True)
    sh("mkdir -p src/p; cd src; echo old > p/.env; echo .env > p/.lockboxignore; tar cf ../p.tar -b1 --no-recursion p p/.env p/.lockboxignore", w.root)
    archive = (w.root / "p.tar").read_bytes()
    rules, faults = archive.index(b"p/.lockboxignore"), []
    for opens in both_names, exited_opener:
        top = a.mount / opens.__name__
        os.mkdir(top)
        sh("echo template > sample; ln sample other", top)
        sync(a, b)
        tar = subprocess.Popen(["tar", "x", "-b1"], cwd=top, stdin=subprocess.PIPE, bufsize=0)
        tar.stdin.write(archive[:rules])
        sh("until test -s p/.env; do sleep 0.1; done; mv sample p/.env", top)
        write = CONTROL or opens(top)
        tar.communicate(archive[rules:])
        time.sleep(1)
        sync(a, b)
        (opens(top) if CONTROL else write)()
        sync(a, b)
        here, sent = (top / "p/.env").read_bytes(), b.folder()[f"{top.name}/other"]
        if (here, sent) != (b"template\nSECRET", b"template\nPUBLIC"):
            faults.append(f"{top.name}: p/.env has {here}, and B's other has {sent}")
    verdict(bool(faults), "; ".join(faults) or "each write went to its name")

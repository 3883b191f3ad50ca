"""A unpacks photos into the synced directory `in`. They are held, so on B `in` looks empty, and B removes it with `rmdir` midway. No rules exist.
tar and `sync` succeed, so B must then have every photo. With CONTROL=1 B leaves the directory."""

from known_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    a.shell("mkdir in")
    settle([a, b])
    shell("mkdir p; for i in $(seq 10 29); do head -c 50000 /dev/urandom > p/$i.jpg; done; tar --sort=name -cf p.tar p", w.root)
    data = (w.root / "p.tar").read_bytes()
    tar = sp.Popen(["tar", "x", "-C", a.mount / "in"], stdin=sp.PIPE)
    tar.stdin.write(data[:200_000]), tar.stdin.flush()
    time.sleep(1)
    if not CONTROL:
        b.shell("rm -r in" if os.listdir(b.mount / "in") else "rmdir in")
        time.sleep(1)
    tar.communicate(data[200_000:])
    need(tar.returncode == 0, "tar succeeds")
    time.sleep(1)
    r = a.attempt("sync", "--wait", "all", "--timeout", "20s")
    missing = sorted(set(a.paths()) - set(b.paths()))
    verdict(missing, f"B lacks {len(missing)} of A's {len(a.paths())} photos; sync gave {said(r)}")

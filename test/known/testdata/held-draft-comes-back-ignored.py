"""tar is unpacking a sparse file onto the mount when the device is killed. It is started, and the archive is unpacked again, to the end. No rules exist.
After `sync` B must have the file. With CONTROL=1 there is no kill."""

from known_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    shell("mkdir p; head -c 500000 /dev/urandom > p/disk.img; truncate -s 5M p/disk.img; head -c 2000000 /dev/urandom >> p/disk.img; tar cSf p.tar p", w.root)
    tar = sp.Popen(["tar", "x", "-C", a.mount], stdin=sp.PIPE, stderr=sp.DEVNULL)
    tar.stdin.write((w.root / "p.tar").read_bytes()[:1_500_000]), tar.stdin.flush()
    time.sleep(7)
    if not CONTROL:
        a.stop(kill=True)
    tar.kill(), tar.wait()
    if not CONTROL:
        a.up().member()
    time.sleep(1)
    a.shell(f"tar xf {w.root}/p.tar; true")
    settle([a, b])
    r = a.attempt("sync", "--wait", "all", "--timeout", "20s")
    verdict(b.read("p/disk.img") != (w.root / "p/disk.img").read_bytes(), f"B has {b.paths()}; sync gave {said(r)}")

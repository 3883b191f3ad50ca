"""B and C go off while A is still fetching new versions of some files, so A shows the earlier ones. `cp` of each from the mount must
work at the first try. With CONTROL=1 A gets the new versions first."""

from disks_lib import *

with world() as w:
    a, b, c = w.circle("abc")
    names = [f"f{i}" for i in range(7)]
    for name in names:
        b.put(name, b"old" + os.urandom(100000), "all")
    a.stop()
    for name in names:
        b.put(name, b"new" + os.urandom(6000000))
    start(a, *([] if CONTROL else ["--download-limit", "200kB"]), mount=True)
    until(lambda: status(a)["peers_online"], "A meets the others")
    time.sleep(4)
    sh("ls", "-l", a.mount)
    b.stop(), c.stop()
    time.sleep(20)
    done = [subprocess.run(["cp", a.mount / name, w.root / "copy"], capture_output=True) for name in names]
    failed = [r for r in done if r.returncode]
    verdict(failed, f"{len(failed)} of {len(names)} copies fail" + (f": {said(failed[0])}" if failed else ""))

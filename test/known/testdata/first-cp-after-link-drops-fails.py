"""B and C go silent while A is still fetching a new version of `f`. A `cp` from A's mount two seconds later must give the earlier
version, as the next one does. With CONTROL=1 the first `cp` comes after 30 s."""

from disks_lib import *

with world() as w:
    a, b, c = w.circle("abc")
    b.put("f", b"old" + os.urandom(100000), "all")
    a.stop()
    b.put("f", b"new" + os.urandom(6000000))
    settle([b, c])
    start(a, "--download-limit", "200kB", mount=True)
    until(lambda: (a.mount / "f").stat().st_size > 6000000, "A hears of the new version")
    for d in b, c:
        d.process.send_signal(signal.SIGSTOP)
    time.sleep(30 if CONTROL else 2)
    first, second = (subprocess.run(["cp", a.mount / "f", w.root / "copy"], capture_output=True) for _ in range(2))
    verdict(first.returncode, f"the first cp: {said(first)}; the second: {said(second)}")

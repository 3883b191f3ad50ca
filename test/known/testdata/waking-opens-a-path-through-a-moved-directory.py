"""Just after a waking, a path that was used in the minute before the sleep leads through a directory that has since been moved away."""

import signal, threading
from boxes import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    for name in "site", "next":
        (a.mount / name).mkdir()
        (a.mount / name / "f").write_text(name)
    settle([a, b])
    (b.mount / "site/f").read_text()
    b.process.send_signal(signal.SIGSTOP)
    b.cut([a])
    (a.mount / "site").rename(a.mount / "last")
    (a.mount / "next").rename(a.mount / "site")
    time.sleep(10)
    b.process.send_signal(signal.SIGCONT)
    network = threading.Timer(2, b.cut, [[]])
    network.start()
    got = (b.mount / "site/f").read_text()
    network.join()
    need((b.mount / "last").exists(), "the device catches up")
    verdict(got != "next", f"site/f, which the read waited for, has {got!r}")

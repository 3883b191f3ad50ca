"""B lists a new file while it is on its way from A, and A is then switched off. B can rename the file, but `ln` fails."""

from known_lib import *

with world() as w:
    a, b = w.circle("ab")
    b.stop()
    b.flags = "--download-limit", "100kB"
    a.put("new", os.urandom(20_000_000), "saved")
    b.up(mount=True).member()
    until(lambda: b.paths() == ["new"], "B lists the file")
    a.stop(kill=True)
    answer = b.shell("ln new link || echo refused")
    verdict("refused" in answer, f"ln said {answer!r}")

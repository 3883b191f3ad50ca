"""A deletes a repository on 0.2.0. B is upgraded before it hears of that. The repository should stay deleted.
With CONTROL=1 B hears first."""

from known_lib import *

with world(Path(os.environ["LOCKBOX_020_BIN"])) as w:
    a, b = w.circle("ab")
    a.put("r/.git/HEAD", b"text"), settle([a, b])
    b.stop()
    a.run("rm", "-r", "r", "--wait", "saved")
    if CONTROL:
        settle([a, b.up()])
    a.stop(), b.stop()
    a.bin = b.bin = NEW
    b.up(), a.up()
    a.member(), b.member(), meet(w, a, b)
    verdict(a.paths(), f"the folder has {a.paths()}")

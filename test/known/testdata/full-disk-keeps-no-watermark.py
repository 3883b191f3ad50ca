"""While C is off and A's disk is full, A deletes `old`, and that is synced. A then loses its store, and B is switched off.
A and C start. A may say `catching-up`, but may not serve `old`. With CONTROL=1 A's disk has room."""

from disks_lib import *

with world() as w:
    b, c = w.circle("bc")
    a = add(w, "a", b, size="60m")
    b.put("f", b"f", "all"), b.put("old", b"old", "all")
    settle([a, b, c])
    time.sleep(2)
    c.stop()
    CONTROL or fill(a)
    a.run("rm", "old", "--wait", "synced", "--timeout", "20s")
    time.sleep(5)
    a.stop(), b.stop()
    shutil.rmtree(a.home / "store")
    (a.disk / "filler").unlink(missing_ok=True)
    start(c), start(a)
    time.sleep(6)
    old = call(a, "GET", "files/old")
    verdict(old[0] == 200, f"A reads the deleted file as {old[0]} {old[1][:40]}; {status(a)['verdict']}")

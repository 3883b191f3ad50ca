"""B saves a large new version of `f`. C gets its header, and is switched off before the content has come. A then gets it all, and it is called synced.
A loses its store, and B is switched off. A and C start. A may say `catching-up` for `f`, but may not serve the version that the synced save replaced.
With CONTROL=1 C was off all along, and has no header."""

from disks_lib import *

with world() as w:
    a, b, c = w.circle("abc")
    b.put("f", b"old", "all")
    settle([a, b, c])
    a.stop(), c.stop()
    if not CONTROL:
        start(c, "--download-limit", "200kB")
        settle([b, c])
    new = os.urandom(20 * MB)
    b.put("f", new, "saved")
    if not CONTROL:
        until(lambda: status(c)["incoming"], "C hears of the save", 20)
        time.sleep(1)
        c.stop()
    start(a)
    b.run("sync", "--timeout", "30s")
    need(a.run("cat", "f") == new, "A has the new version")
    time.sleep(2)
    a.stop(), b.stop()
    shutil.rmtree(a.home / "store")
    start(c), start(a)
    time.sleep(8)
    f, s = call(a, "GET", "files/f", timeout=40), status(a)
    print("sync on A:", said(a.attempt("sync", "--timeout", "5s")))
    verdict(f == (200, b"old"), f"A reads f as {f[0]} {f[1][:40]}; state {s['state']}, safe={s['safe']}: {s['verdict']}")

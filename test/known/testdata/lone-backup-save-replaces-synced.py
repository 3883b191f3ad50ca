"""A is put back from a backup that was made before B joined. It saves over the synced `f`, and loses its store while it sends that
to B. The save was never synced, so it must replace nothing. With CONTROL=1 the backup is made after B joined."""

from disks_lib import *

with world() as w:
    (a,) = w.circle("a")
    a.put("f", b"first", "saved")

    def back_up():
        a.stop(), sh("cp", "-a", a.home, w.root / "backup"), start(a)

    CONTROL or back_up()
    b = add(w, "b", a)
    settle([a, b])
    CONTROL and back_up()
    a.stop(), b.stop()
    shutil.rmtree(a.home), sh("cp", "-a", w.root / "backup", a.home)
    start(a, "--upload-limit", "50kB")
    need(a.attempt("put", "-", "f", "--timeout", "3s", data=os.urandom(9 * MB)).returncode == 3, "the save is not synced")
    start(b)
    until(lambda: status(a)["peers_online"], "they meet")
    time.sleep(6)
    a.stop()
    shutil.rmtree(a.home / "store")
    start(a)
    time.sleep(15)
    reads = [call(d, "GET", "files/f", timeout=40) for d in (a, b)]
    verdict(reads != [(200, b"first")] * 2, f"A and B read {[(code, data[:120]) for code, data in reads]}; sync on B: {said(b.attempt('sync'))}")

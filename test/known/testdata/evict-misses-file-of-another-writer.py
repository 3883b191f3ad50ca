"""C writes a file, which B stores and A has no room for. C is evicted, so only B has it, and A rightly warns of that. B is lost, and A is killed.
`evict b` on A must still name the file. With CONTROL=1 A is stopped cleanly."""

from disks_lib import *

with world() as w:
    b, c = w.circle("bc")
    a = add(w, "a", b, size="40m")
    settle([a, b, c])
    a.stop()
    c.put("big", os.urandom(60 * MB))
    c.stop()
    b.run("evict", "c", "--yes")
    start(a)
    until(lambda: b"(big)" in call(a, "GET", "evict?device=b")[1], "A warns of the file", 30)
    b.stop(kill=True)
    time.sleep(1)
    a.stop(kill=not CONTROL), start(a)
    member(a, 60)
    need(b"big" in a.run("ls"), "A lists the file")
    evicted = a.attempt("evict", "b", "--yes")
    need(evicted.returncode == 0, said(evicted))
    verdict(b"big" not in evicted.stdout + evicted.stderr, f"evict says {said(evicted, 900)}")

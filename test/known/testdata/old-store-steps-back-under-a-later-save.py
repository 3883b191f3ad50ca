"""A saves `f` twice, and both saves are synced. While A is off, B saves it a third time. A's `store/` is put back from between its
two saves, and A meets only C, a cache with the headers. A must not give the first version. With CONTROL=1 the store is not put back,
and A gives the second. With FLIP=1, A is killed after its second save, and one bit of that flips instead."""

from disks_lib import *

FLIP = os.environ.get("FLIP") == "1"

with world() as w:
    a, b, d = w.circle("abd")
    c = add(w, "c", a, "--cache-size", "10kB")
    one, two, three = (t + os.urandom(300000) for t in (b"1st", b"2nd", b"3rd"))
    a.put("f", one, "all")
    settle([a, b, c, d])
    a.stop(), sh("cp", "-a", a.home / "store", w.root / "backup"), start(a)
    settle([a, b, c, d])
    a.put("f", two, "all")
    settle([a, b, c, d])
    time.sleep(2)
    a.stop(kill=FLIP)
    b.put("f", three)
    settle([b, c, d])
    until(lambda: not c.json("ls", "-l")[0]["local"], "the cache drops its copy")
    time.sleep(3)
    b.stop(), c.stop(), d.stop()
    if FLIP and not CONTROL:
        flip(packs(a)[-1], 100000)
    elif not CONTROL:
        shutil.rmtree(a.home / "store"), sh("cp", "-a", w.root / "backup", a.home / "store")
    start(c), start(a)
    until(lambda: status(a)["peers_online"], "A meets C")
    time.sleep(6)
    r = a.attempt("cat", "f")
    verdict(r.stdout == one, f"cat on A exits {r.returncode} with {r.stdout[:3]!r} {r.stderr[:150]!r}; A is {status(a)['state']}")

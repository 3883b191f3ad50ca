"""A, B and D hold a file, and C is a small cache that does not. D is switched off. A and B run `leave` at the same moment.
One after the other, the second is told that the file's other copies are all offline. At once, one of them must be told too, or be refused. CONTROL=1 runs them in turn."""

from circle_lib import *

with far_apart(4, 100) as w:
    c, a, b, d = w.circle("cabd")
    c.stop()
    up(c, "--cache-size", "1MB")
    data = os.urandom(3_000_000)
    a.put("photo.raw", data)
    settle([a, b, c, d])
    until(lambda: c.status()["stored"] < 1_000_000, "the cache does not hold the file", 60)
    d.stop()
    time.sleep(4)
    done = {}
    jobs = [threading.Thread(target=lambda d=d: done.update({d.name: d.attempt("leave", "--yes")})) for d in (a, b)]
    for job in jobs:
        job.start()
        if CONTROL:
            job.join()
    for job in jobs:
        job.join()
    time.sleep(3)
    told = any(r.returncode or b"offline" in r.stderr for r in done.values())
    read = c.attempt("cat", "photo.raw")
    verdict(not told and read.stdout != data, f"A: {said(done['a'])}; B: {said(done['b'])}; on C, cat: {read.returncode} {read.stderr!r}")

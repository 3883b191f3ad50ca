"""A laptop reaches only one member, which keeps a cache and reaches the two others. It saves a file larger than the cache.
The two others get the file, and the cache drops it. Every device is running, so the laptop must be able to leave."""

from links_lib import *

with network(4, delay=2) as (w, path):
    a, middle, laptop, d = devices = w.circle("abcd")
    settle(devices)
    if not CONTROL:
        restart(middle, "--cache-size", "5MB")
    deaf(laptop, a, d), deaf(a, laptop), deaf(d, laptop)
    restart(laptop)
    until(lambda: online(middle) == 3 and online(laptop) == 1, "the chain forms")
    laptop.put("film", os.urandom(8_000_000))
    copies = lambda: [sum(e["local"] for e in x.json("ls") or []) for x in (a, d, middle)]
    need(within(lambda: copies() == [1, 1, CONTROL], 90), "the cache passes the file on")
    time.sleep(5)
    done = laptop.attempt("leave", "--yes")
    verdict(done.returncode, f"leave: {said(done)}")

"""On a cache, `mv f g` over an existing file fetches `f` first. Its holders are cut off. With `--timeout 1s` the command must give
up after about a second. With CONTROL=1 `g` is a new name, and only the wait for a second copy is left."""

from known_lib import *

with world() as w:
    a, b, c = w.circle("abc")
    c.restart("--cache-size", "10kB")
    for name in "fg":
        a.put(name, os.urandom(100000), "all")
    meet(w, a, b, c)
    until(lambda: not any(e["local"] for e in c.json("ls", "-l")), "the cache drops its copies")
    w.split([a, b], [c])
    began = time.monotonic()
    r = c.attempt("mv", "f", "h" if CONTROL else "g", "--timeout", "1s")
    took = time.monotonic() - began
    verdict(took > 8, f"mv --timeout 1s took {took:.0f} s: {said(r)}")

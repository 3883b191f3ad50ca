"""A rename beats a deletion. A cache that lacks a file renames it while paused, and the others, with history off, delete its directory and purge.
The file is then listed with no bytes. With CONTROL=1 they keep history."""

from depot_lib import *

with world() as w:
    a, b, cache = w.circle("abc")
    for d in a, b, cache:
        d.stop()
    for d in a, b:
        d.up(flags=[] if CONTROL else ["--history-days", "0"])
    a.put("d/f", data := os.urandom(5_000_000))
    settle([a, b, cache.up(flags=["--cache-size", "1MB"])])
    until(lambda: not cache.json("ls", "d/f")[0]["local"], "only A and B have the file")
    cache.run("pause")
    cache.run("mv", "d/f", "kept", "--wait", "saved")
    a.run("rm", "-r", "d")
    time.sleep(5)
    for d in () if CONTROL else (a, b):
        d.run("history", "--purge", "--yes")
    cache.run("resume")
    for d in cache, a, b:
        d.attempt("sync", "--wait", "all", "--timeout", "10s")
    verdict(cache.read("kept") != data, said(cache.attempt("ls", "-l", "kept")))

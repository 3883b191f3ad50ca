"""A laptop saves a file of 1.5 MB, is told that every member has it, and loses power (after as many seconds as the argument says). It is mislaid and evicted. The owner deletes
the file, and purges its history. Once the circle has made a checkpoint, the laptop joins again. The file must stay deleted. CONTROL=1 stops the laptop in good order."""

from circle_lib import *

with world() as w:
    a, l = w.circle("al")
    l.put("deleted.bin", os.urandom(1_500_000), "all")
    time.sleep(float(sys.argv[1]) if sys.argv[1:] else 0)
    l.stop(kill=not CONTROL)
    a.run("evict", "l", "--yes")
    c = w.join("c", a)
    a.run("rm", "deleted.bin")
    for i in range(3000):
        if i % 2999 == 0:
            [d.run("history", "--purge", "--yes") for d in (a, c)]
        http(a.home, "PUT", "files/notes.txt?wait=synced", b"%d" % i)
    until(lambda: [p for p in a.home.glob("store/index-*/checkpoints") if p.stat().st_size], "a checkpoint", 60)
    need(rejoin(l, a).returncode == 0, "join")
    up(l)
    until(lambda: state(l) == "member", "the laptop catches up")
    settle([a, c, l])
    verdict("deleted.bin" in contents(a), f"the folder has {sizes(contents(a))}")

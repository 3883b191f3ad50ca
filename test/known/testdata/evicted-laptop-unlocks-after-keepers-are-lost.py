"""Under the hub policy, Ann evicts her lost laptop from her desktop. With that off, all three hubs lose their disks. The thief starts the laptop,
and the root admin runs `refill` and `restore-shares`. The laptop must stay locked. With CONTROL=1 the hubs keep their disks."""

from known_lib import *

with world() as w:
    admin = w.found(3, policy=True)
    desktop, laptop = w.person("ann", ["desktop", "laptop"])
    laptop.put("f", b"secret")
    laptop.stop()
    desktop.run("evict", "laptop", "--yes", "--wait")
    desktop.stop()
    for hub in w.hubs:
        hub.stop() if CONTROL else hub.empty()
    [hub.up() for hub in w.hubs], w.ready()
    admin.run("admin", "refill")
    laptop.up()

    def opens():
        show("restore-shares", admin.attempt("admin", "restore-shares"))
        laptop.attempt("unlock")
        return soon(lambda: laptop.read("f") == b"secret", 5)

    opened = any(opens() for _ in range(5))
    verdict(opened, f"the evicted laptop reads its file: {opened}")

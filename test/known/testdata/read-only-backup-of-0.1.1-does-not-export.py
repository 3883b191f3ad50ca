"""A home that 0.1.1 wrote under the hub policy lies on a read-only disk. The new program's `export` must open it, as
the old one's does (O5, O3). CONTROL=1 leaves the disk writable."""

from hubs_lib import *

with org() as w:
    w.bin = Path(os.environ["LOCKBOX_PREVIOUS_BIN"])
    admin = w.found(1, policy=True)
    (laptop,) = w.person("ann", "laptop")
    time.sleep(2)
    laptop.stop()
    for n in (*w.hubs, admin):
        n.stop()
        n.bin = NEW
    w.hubs[0].start()
    w.ready()
    if not CONTROL:
        sh("mount", "--bind", laptop.home, laptop.home)
        sh("mount", "-o", "remount,ro,bind", laptop.home)
    need(laptop.opens()[0], "the old program exports it")
    laptop.bin = NEW
    opened, r = laptop.opens()
    verdict(not opened, said(r))

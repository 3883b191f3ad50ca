"""A laptop is evicted, and a file is saved afterwards. The desktop's backup from before the eviction is then copied back OVER its
home, as `cp -a`, `tar x` and `rsync` do: later segments stay, and both logs go back. The desktop meets only the stolen laptop.
The file, which the desktop holds only under wraps of the later epoch, must not reach it.

CONTROL=1: the home is removed before the backup is put back.
"""

from boxes import *

with world() as w:
    a, b, thief = w.circle("abt")
    a.put("old", b"old")
    settle([a, b, thief])
    thief.stop(), b.stop()
    sh("cp", "-a", b.home, w.root / "backup")
    b.up()
    a.run("evict", "t", "--yes")
    agree([a, b])
    a.put("secret", b"saved after the eviction")
    a.stop(), b.stop(kill=True)
    if os.environ.get("CONTROL") == "1":
        shutil.rmtree(b.home)
    sh("cp", "-aT", w.root / "backup", b.home)
    b.up(), thief.up()
    end, got = now() + 12, None
    while now() < end and got != b"saved after the eviction":
        got = http(thief.home, "GET", "files/secret")[1]
        time.sleep(0.3)
    verdict(got == b"saved after the eviction", f"the evicted laptop reads {got[:80]!r}")

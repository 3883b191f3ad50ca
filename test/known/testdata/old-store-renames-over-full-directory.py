"""A's `store/` is put back from when `d` was empty, and B is off. `d` has a synced file, so rename(2) of another directory onto it must
fail, as rmdir does. With CONTROL=1 the store is not put back."""

from disks_lib import *

with world() as w:
    a, b = w.circle("ab")
    a.run("mkdir", "d"), a.run("mkdir", "e"), a.put("e/x", b"x")
    settle([a, b])
    a.stop(), sh("cp", "-a", a.home / "store", w.root / "backup"), start(a)
    a.put("d/f", b"hello")
    settle([a, b])
    time.sleep(2)
    a.stop(), b.stop()
    if not CONTROL:
        shutil.rmtree(a.home / "store"), sh("cp", "-a", w.root / "backup", a.home / "store")
    start(a, mount=True)
    time.sleep(4)
    state = status(a)["state"]
    try:
        os.rename(a.mount / "e", a.mount / "d")
    except OSError as e:
        verdict(False, f"A is {state}, and rename gives {e.strerror}")
    start(b), member(a, 60), settle([a, b])
    verdict(True, f"A is {state}, and rename replaces a directory that has a synced file; B then has {sorted(b.folder())}")

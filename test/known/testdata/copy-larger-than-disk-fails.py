"""A has a disk of 150 MB and a cache of 20 MB, and two other members are online with room. 200 MB in 100 files are copied in with `cp -r`.
More than the disk holds can be copied in, so cp must succeed and B get them all.
With CONTROL=1 the files are copied by `cp FILES DIR`, which is not held. With NO_CACHE=1 cp has to fail, but B must get the files that fitted."""

from known_lib import *

NO_CACHE = os.environ.get("NO_CACHE") == "1"
with world() as w:
    a, b, c = w.circle("abc", mount=True)
    if not NO_CACHE:
        a.restart("--cache-size", "20MB")
    sh("mount", "-o", "remount,size=150m", a.disk)
    settle([a, b, c])
    top = w.root / "t"
    top.mkdir()
    for i in range(100):
        (top / str(i)).write_bytes(os.urandom(2 << 20))
    errors = a.shell(f"mkdir t; cp {top}/* t; true" if CONTROL else f"cp -r {top} .; true").count("No space left")
    soon(lambda: len(b.paths()) >= 100 - errors, 20)
    got = len(b.paths())
    verdict(got < 100 - errors or errors and not NO_CACHE, f"cp failed for {errors} files, and B has {got} of the {100 - errors} that it saved")

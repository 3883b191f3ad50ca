"""B gives a name in d/ to a file that A is still uploading, while A deletes it. They meet, and A goes off. `lockbox rm -r d` must
still delete d's other files, which have nothing to do with that one. With CONTROL=1 the new name is outside d/."""

from known_lib import *

with world() as w:
    a, b = w.circle("ab", mount=True)
    a.put("d/plain", b"plain")
    a.restart("--upload-limit", "10kB")
    a.put("f", os.urandom(20 << 20), "saved")
    until((b.mount / "f").exists, "B lists f")
    b.stop(), a.run("rm", "f", "--wait", "saved"), a.run("mkdir", "later", "--wait", "saved"), a.stop()
    b.up().shell("ln f one" if CONTROL else "ln f d/one")
    a.up()
    until((b.mount / "later").exists, "they meet")
    time.sleep(1)
    a.stop()
    removal = b.attempt("rm", "-r", "d", "--wait", "saved", "--timeout", "3s")
    verdict("d/plain" in b.paths(), f"{b.paths()} are left; rm: {said(removal)}")

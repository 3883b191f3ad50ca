"""After any break in its connection, a metered device forgets the changes that its start found.

Promised: if the start finds a change whose content is still to come, reading that file fetches it first, on a
metered link too (docs/promises.md). After `pause` and `resume`, `get` writes the old version and exits 0.

With CONTROL=1 there is no pause."""

import os
import time

from depot_lib import CONTROL, said, settle, until, verdict, world

with world() as w:
    a, b = w.personal("a", "b")
    new = os.urandom(1_500_000)
    a.put("talk/slides", b"old")
    settle([a, b])
    b.run("metered", "yes")
    b.stop()
    a.put("talk/slides", new, "deposited")
    a.stop()
    b.wake().run("ls")
    if not CONTROL:
        b.run("pause")
        time.sleep(1)
        b.run("resume")
    until(lambda: b.status().get("depot") == "ready", "the depot is in reach")
    time.sleep(3)
    got = b.attempt("get", "talk", w.root / "copy")
    stale = got.returncode == 0 and (w.root / "copy/slides").read_bytes() != new
    verdict(stale, f"get: {said(got)}; it wrote the old version: {stale}")

"""A rescued laptop invites a phone while the desktop is off. The phone gives an earlier version of a file that the hubs did not keep, with no warning."""

import os, re
from depot_lib import CONTROL, need, said, until, verdict, world

with world() as w:
    laptop, desktop = w.organised("laptop", "desktop", hubs=3)
    laptop.put("deck", b"draft")
    laptop.stop()  # That adds the draft to its inventory.
    laptop.wake()
    laptop.put("deck", os.urandom(1_000 if CONTROL else 26_000_000))
    desktop.stop()
    laptop.stop()

    new = w.node("new")
    new.spawn("rescue", "--org", w.hub.addr, "--user", "ann", "--name", "new", "--before", "laptop=now", "--yes")
    until(lambda: re.search(r"\s\d{4}-\d{4}\s", new.output()), "the code shows")
    w.admin.run("admin", "approve-rescue", "ann", "--code", re.search(r"\s(\d{4}-\d{4})\s", new.output())[1], "--yes")
    need(new.process.wait(60) == 0, new.output())
    new.wake()
    until(lambda: not new.status()["rescue"].get("fetching"), "the kept files come")

    phone = w.join("phone", new)
    synced, deck = phone.attempt("sync", "--timeout", "10s"), phone.read("deck")
    verdict(synced.returncode == 0 and deck == b"draft", f"the phone reads {deck and deck[:5]!r} after {said(synced)}")

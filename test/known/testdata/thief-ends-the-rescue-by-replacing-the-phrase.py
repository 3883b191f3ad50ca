"""Ann has one laptop, and the hubs keep her files for a rescue. A thief takes it unlocked, with her phrase, and replaces the phrase.
Promised: only an order to give the files up destroys them.
What happens: her rescue is refused, as any with an old phrase is, and `admin restore-shares` does not undo that.
With CONTROL=1 the thief leaves the phrase alone."""

import re
import subprocess

from depot_lib import *

with world() as w:
    (laptop,) = w.organised("laptop", hubs=3)
    laptop.put("thesis", b"thesis", "saved")

    def kept():
        laptop.api("POST", "sleep", b"{}", 30)
        told = laptop.status().get("rescue") or {}
        return told.get("works") and told.get("kept") == 1

    until(kept, "the hubs keep the file")
    CONTROL or laptop.run("phrase", "--yes")
    laptop.lose()
    w.admin.run("admin", "evict", "ann", "laptop", "--yes")
    w.admin.attempt("admin", "restore-shares")
    fresh = w.node("fresh")
    flags = ["--org", w.hub.addr, "--user", "ann", "--name", "fresh", "--before", "laptop=now", "--yes", "--timeout", "60s"]
    rescue = subprocess.Popen([w.bin / "lockbox", "rescue", *flags], env=fresh.env, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    for line in rescue.stderr:
        if code := re.match(rb" +(\d{4}.\d{4})$", line):
            w.admin.run("admin", "approve-rescue", "ann", "--code", code[1].decode(), "--yes")
    if rescue.wait():
        verdict(True, f"the rescue says {line.decode().strip()!r}")
    fresh.wake()
    until(lambda: fresh.read("thesis") == b"thesis", "the file comes")
    verdict(False, "the file is back")

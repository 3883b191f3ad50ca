"""Ann's standby is revived after the last backup of the root key's home, and she is rescued. Her new laptop is asleep when that
home and the hubs' disks are lost. The backup is restored, refills the hubs, and has its key rotated.
Promised: circles go on after a rotation.
What happens: only the laptop has the revival, and its signer no longer serves. The hubs refuse the laptop.
With CONTROL=1 the backup is made after the revival."""

from tight_lib import *

with world() as w:
    (laptop,) = circle(w, "laptop")
    laptop.put("thesis", b"thesis", "saved")

    def kept():
        laptop.api("POST", "sleep", b"{}", 30)
        return (laptop.status().get("rescue") or {}).get("kept") == 1

    until(kept, "the hubs keep the file")
    laptop.lose()
    w.admin.run("admin", "evict", "ann", "--standby", "--yes")
    w.admin.run("admin", "evict", "ann", "laptop", "--yes")
    backup = w.admin.backup()
    w.admin.run("admin", "restore-shares", "--revive", "ann")
    if CONTROL:
        backup = w.admin.backup()
    fresh = rescue(w, "fresh", laptop).wake()
    until(lambda: fresh.read("thesis") == b"thesis", "the file comes")
    fresh.stop()

    w.admin.put_back(backup)
    for hub in w.hubs:
        hub.lose()
    for hub in w.hubs:
        hub.serve()
    until(lambda: w.admin.attempt("admin", "refill").returncode == 0, "the backup refills the hubs")
    until(lambda: w.admin.attempt("admin", "hubs").returncode == 0, "the hubs are ready")
    w.admin.run("admin", "root", "rotate", "--yes")
    fresh.up()
    until(lambda: fresh.status()["hub_connected"] or b"hubs refuse" in fresh.run("status"), "the hubs answer the laptop")
    verdict(not fresh.status()["hub_connected"], said(fresh.attempt("status")))

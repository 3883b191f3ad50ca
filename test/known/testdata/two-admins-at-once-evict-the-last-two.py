"""Ann has two devices. Two admins each run `admin evict` for one of them, read that one member would be left, and confirm at the same moment.
Promised: nothing is signed if a warning is new by the time that you confirm. Whoever evicts the last member is warned that no other device has the files.
What happens: both succeed, with no such warning.
With CONTROL=1 they confirm three seconds apart."""

# Needs luck.

from admins_lib import *

with org() as w:
    admin = w.found(3, policy=True)
    sam = colleague(w, "sam")
    for i in range(4):
        devices = w.person(f"ann{i}", "desktop", "laptop")
        until(lambda: all(w.listed(d).get("unsynced") == 0 for d in devices), "both report")
        time.sleep(2)
        commands = [Terminal(who, "admin", "evict", d.user, d.id) for who, d in zip((admin, sam), devices)]
        for command in commands:
            command.yes()
            CONTROL and time.sleep(3)
        if [command.end()[0] for command in commands] == [0, 0]:
            verdict(True, f"both evictions went through unwarned at try {i + 1}; the devices are {[w.listed(d)['state'] for d in devices]}")
        [d.stop() for d in devices]
    verdict(False, "one of the two was refused, four times")

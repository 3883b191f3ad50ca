"""In a circle of 31, about 2,200 saves of four bytes make a depot of 1 GB "full", since each parcel weighs 220 bytes for each member.

CONTROL=1 has a circle of two.
"""

from known_lib import CONTROL, http, settle, verdict, world

with world() as w:
    w.found().run("admin", "policy", "--depot-size", "1GB")
    laptop, desktop = w.person("ann", ["laptop", "desktop"])
    settle([laptop, desktop])
    desktop.stop()
    for i in range(0 if CONTROL else 29):
        other = w.node(f"other{i}")
        other.env["LOCKBOX_PHRASE_FILE"] = str(w.root / "ann.phrase")
        other.run("join", laptop.json("invite")["code"], "--name", f"other{i}")
    for i in range(3000):
        status = http(laptop.home, "PUT", f"files/f{i % 50}?wait=deposited&timeout=15s", b"%d" % i, timeout=90)[0]
        if status != 200:
            verdict(laptop.status()["depot"] == "full", f"save {i} gets {status}: {laptop.status()['verdict']}")
    verdict(False, "3,000 saves are deposited")

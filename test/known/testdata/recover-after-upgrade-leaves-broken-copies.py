"""A unit's conflict copy is whole and can be opened, and only work apart makes one.

Under 0.2.1 a laptop makes some repositories while the desktop is off. It is upgraded, deposits them, is lost and is evicted.
`recover` on the upgraded desktop brings them, but also lists conflicts for some, though no other device ever had them. Those
copies are empty or half made, and git says "not a git repository".

CONTROL=1 upgrades the laptop before it makes the repositories.
"""

# Needs luck.

from operator_lib import *

with world() as w:
    enrol = w.org()
    w.bin = V021
    a, b = w.circle("ab", *enrol, mount=True)
    level([a, b])
    b.stop()
    if CONTROL:
        upgrade(a)
    sh("for i in $(seq 12); do git init -q r$i; git -C r$i commit -q --allow-empty -m $i; git clone -q --bare --no-local r$i r$i.git; done", a.mount)
    a.run("sync", "--wait", "saved")
    upgrade(a).run("sync", "--wait", "deposited", "--timeout", "40s")
    a.stop(kill=True)
    w.admin.run("admin", "evict", "ann", "a", "--yes")
    upgrade(b)
    until(lambda: b.status().get("left"), "the desktop hears of the laptop's work", 30)
    b.run("recover", "a", "--yes")
    time.sleep(5)
    copies = sorted([*b.mount.glob("*conflict*"), *b.mount.glob("*/.git*conflict*")])
    broken = [c for c in copies if "fatal" in sh(f"git --git-dir '{c}' log", check=False)]
    verdict(copies, f"{len(copies)} conflict copies, of which git cannot read {len(broken)}: {[str(c.relative_to(b.mount)) for c in copies[:3]]}")

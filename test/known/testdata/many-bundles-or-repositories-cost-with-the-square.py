"""Each new unit, and each unit's conflict, costs a pass over all the folder's units, on every device.

Promise: the brief's typical folder has 20,000 files, and docs/performance.md has those on a second device in about a second.
docs/architecture.md has work under the replica's lock go "in steps of about 1,024 rows of the index". No page bounds the number of
units, and each `.git`, `.pages`, `.numbers`, `.key`, `.rtfd`, `.app` or `.xcodeproj` is one (docs/reference/folder.md).

What happens: a laptop imports three lots of 1,000 bundles of three files each, 9,000 files in all. The third lot costs about
five times the first, and the whole about 25 times what the same files cost in plain directories. Every other device pays that
again, and at a start its reads wait meanwhile. 4,500 bundles took 53 s of CPU on each device, so 20,000 would take a quarter of an hour.
Among 4,500 bundles, 1,500 conflicts took 180 s.

Cause: Tree.pass calls Tree.settleUnits for each version, and a new unit sets `unarranged`. Tree.arrange
(internal/rules/folder/unit_arrange.go) then goes through t.units.all five times, with placeOf and findHeirs for each. It is 80% of
the profile, and runs under the lock.

CONTROL=1 gives the directories a plain name.
"""
# Needs luck.

from limits_lib import *

LOT, SUFFIX = 1000, ".plain" if CONTROL else ".pages"

with world() as w:
    laptop, desktop = w.company("laptop", "desktop")
    desktop.stop()
    costs = []
    for k in range(3):
        before = laptop.cpu()
        laptop.import_("t", [f"g{i // 100}/doc{i}{SUFFIX}/{name}" for i in range(k * LOT, (k + 1) * LOT) for name in "xyz"])
        laptop.run("sync", "--wait", "deposited")
        costs.append(round(laptop.cpu() - before, 1))
        say(f"lot {k + 1} costs {costs[-1]} s of CPU")
    laptop.stop()
    desktop.up()
    desktop.run("sync", "--wait", "deposited")
    need(desktop.status()["files"] == 9 * LOT, "the desktop has every file")
    verdict(costs[2] > 2.5 * costs[0] and costs[2] > 3, f"three equal lots cost {costs} s of CPU, and the desktop took {desktop.cpu():.1f} s to collect their {9 * LOT} files")

"""A large repository that was changed again before it was sent costs its collector CPU with the square of its files, or worse.

Promise: the brief's typical folder has 20,000 files, and docs/performance.md has those on a second device in about a second.
docs/architecture.md has work under the replica's lock go "in steps of about 1,024 rows of the index".

What happens: with no network, the laptop saves a repository of 24,000 files, and then rewrites half of them. It deposits all that.
The desktop needs over twenty times the CPU to collect it that it needs for a repository of a third of the size, and its reads of any
file wait meanwhile. The same files in a plain directory cost in step with their number. It is much the same from a member in reach. A device that
had missed the edit, deletion, restoring and conflict of a repository took 17 s for 10,000 files, and 127 s for 30,000.

Cause: the replaced versions come as bare headers, which opens a gap in the unit. While that is open, each Tree.Batch calls closeGaps
(internal/rules/folder/unit_gap.go), whose surveyGap sorts every parked stamp afresh (unitDir.parkedStamps), and there is a batch for each few
contents that arrive. reconciler.giveUpMissing also reads every waiting version again at each of its turns. Both run under the lock.

CONTROL=1 saves the same files in a plain directory.
"""
# Needs luck.

from limits_lib import *

with world() as w:
    laptop, desktop = w.company("laptop", "desktop")
    desktop.stop()
    costs, files = [], 0
    for count in 8_000, 24_000:
        top = f"project{count}/" + ("plain" if CONTROL else ".git")
        laptop.run("pause")
        laptop.import_(top, names(count, 200), salt=top)
        laptop.import_(top, names(count // 2, 200), salt=top + "again")
        laptop.run("resume")
        laptop.run("sync", "--wait", "deposited")
        laptop.stop()
        desktop.up()
        desktop.run("sync", "--wait", "deposited")
        files += count
        until(lambda: desktop.status()["files"] == files, "the desktop has every file")
        costs.append(round(desktop.cpu(), 1))
        say(f"{count} files cost the desktop {costs[-1]} s of CPU")
        desktop.stop()
        laptop.up()
    verdict(costs[1] > 6 * costs[0], f"three times the files cost {costs[1] / costs[0]:.1f} times the CPU: {costs} s")

"""While the other devices are off, each save costs CPU in step with all the saves before it, so their sum grows with the square.

Promise: the brief has 30% of devices "offline for days", and docs/hubs.md takes 860 saves a day for heavy use, so a month's
absence is 26,000 parcels. docs/architecture.md has long work under the replica's lock go "in steps of about 1,024 rows".

What happens: the desktop is off, and the laptop saves one file of 40 bytes 12,000 times, each deposited before the next. The
last saves cost several times the CPU of the first, all of it under the lock. At 20,000 it is 16 ms for each. An `rm -r` on the mount
does the same by itself, since nearly every deletion is a parcel.

Cause: after each deposit DepotSession.plan and beginMerge (internal/replica/depot_plan.go, depot_merge.go) go through every parcel
that the depot lists: Listing.Copies takes half of the profile, and Listing.Drafts, Listing.KeysDue, Listing.Apply and
DepotSession.offer most of the rest. Parcels with one copy are never merged, so the list only grows.

CONTROL=1 has the desktop collect before the last round.
"""
# Needs luck.

from limits_lib import *

ROUND, ROUNDS = 1000, 12

with world() as w:
    laptop, desktop = w.company("laptop", "desktop")
    desktop.stop()
    conn, costs = laptop.connect(), []
    for k in range(ROUNDS):
        if CONTROL and k == ROUNDS - 1:
            desktop.up()
            settle([laptop, desktop])
            time.sleep(15)
            desktop.stop()
            time.sleep(5)
            conn = laptop.connect()
        before = laptop.cpu()
        for i in range(ROUND):
            code, reply = laptop.call(conn, "PUT", "files/notes?wait=deposited", body(f"{k}-{i}"))
            need(code == 200, f"a save is deposited: {reply}")
        costs.append((laptop.cpu() - before) / ROUND * 1000)
        say(f"saves {k * ROUND} to {(k + 1) * ROUND}: {costs[-1]:.1f} ms of CPU each")
    verdict(costs[-1] > 2 * costs[0], f"the first saves cost {costs[0]:.1f} ms of CPU each, and the last {costs[-1]:.1f} ms")

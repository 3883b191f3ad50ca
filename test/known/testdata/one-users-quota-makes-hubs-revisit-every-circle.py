"""`admin quota` for one user makes every hub visit both other keepers for every circle that has anything in a depot, which with rescues is all of them.

Promise: none in numbers. docs/reference/hubs.md gives a user's quota as a routine setting, and its cost grows with the fleet, though it concerns one circle.
Each visit loads the circle's book at both ends, so in a fleet whose books do not fit in memory, each such command has all of them read again.

Three hubs keep one file for each of some people, and no device is on. The hubs' count of visits is read around one `admin quota`, at two sizes of fleet.

Cause: hub/depot.go `depotHost.follow` treats a changed quota as a changed list, and clears `met`. So it calls `Depot.Meet` for every hub, as if that had
just restarted and might have lost anything.

With CONTROL=1 the command only shows the quota.
"""
# Needs luck.

from hubs_load_lib import *

with world() as w:
    admin, hubs = w.organise(3)
    visits, counts, done = lambda: sum(h.metric("depot_visits_total") for h in hubs), {}, 0

    def settled():
        before = visits()
        time.sleep(4)
        return visits() == before

    def fill(d):
        d.put("notes.txt", b"notes", "saved")
        until(lambda: d.status()["rescue"].get("inventoried"), "an inventory")

    for people in (25, 100):
        populate(w, [f"u{i}" for i in range(done, people)], fill, 4)
        need(within(90, settled), "the hubs come to rest")
        before, done = visits(), people
        r = w.cost("quota", "u1", *([] if CONTROL else [f"{people}GB"]), rest=4)
        need(r.returncode == 0, said(r))
        counts[people] = visits() - before
        say(f"{people} circles: {counts[people]} visits;", r.line)
    verdict(counts[100] > 100 and counts[100] > 2 * counts[25], f"one user's quota cost {counts[25]} visits among 25 circles, and {counts[100]} among 100")

# A deposit whose recipients have all been evicted

**Problem.** A laptop deposits a file that is too large for its inventory, and every device is then lost. Nobody is left to collect the parcel, but the rescued machine has the file's keys from the inventory, and asks for the chunks by their ids.
0.4.0 dropped the parcel and kept its chunks as loose ones. Loose chunks are what a depot has promised nothing of, so everything else treated them so: an upload that wanted room dropped them, and refills, moves and `/healthz` ignored them. Two scripts lost a film that way.

| Option | Result |
|---|---|
| Teach refills, moves and rooms about a second kind of loose chunk | Not built. It needs a new record and a new frame, and each later mechanism would have to remember it. |
| Keep the parcel as it is, in its room | Not built. A thief's deposits would hold the quota against the rescued machine, which has no slip and so cannot discard them. A surviving depositor would also go on seeing it listed. |
| A flag in the parcel's state record | Not built. 0.4.0 refuses a record with an unknown flag, so a hub that was put back would salvage its books. |
| **Keep it as a base: gone, with no slips, and not cleared** | Chosen. Books, listings and visits already have that state, so no format changes. A base has no claim of its own, so it is outside the quota. |

Whether a parcel is stranded follows from its recipients and the log, so each keeper works it out alike, after any restart.

**The first rule was too wide.** "Nobody waits, and it has under two copies" is what 0.4.0 tested at the moment of a removal. As a standing rule it also holds for work that `recover` has just taken, which would then stay for weeks. So the rule is that every recipient has been removed.
That gives up one order of evictions which 0.4.0 spared by luck: a parcel that two members had stored, when the last that waited for it is evicted before the second holder. That file was synced, and no longer only deposited.

**For how long.** A week was a timer standing in for proof. The chunks are of use exactly as long as an inventory can name them, so the parcel now stays as long as that does, and the manual's deadline of a week is gone.
A depositor that is still a member may be lost and not yet reported, so its parcels stay until it has shown itself.

**Cost.** Disk, for at least a week after an eviction that leaves one member, and at least 30 days after one that leaves none. It is outside the quota up to two quotas or 10 GB, and beyond that takes the shared room, since a member could otherwise fill a hub by joining and evicting in turn.
A keeper of 0.4.0 does not fetch these parcels.

# Fills by depot, on real processes

[Fills by note](parcels-that-stayed.md#fills-by-note) and [pauses](pauses.md) were tried by someone who had not written them, with real devices and hubs. Each case ran once.

## Three faults

A third device joined a folder of 6 MB, under a quota of 3 MB. It and its sponsor were then on by turns, and the other member stayed off.

| Seen | Cause | Now |
|---|---|---|
| The fill took the whole quota, and a new save of 200 kB was refused. | Small files were checked against the last listing, without their own size or the parcels on their way. | Both count. |
| The fill stopped at 14 files of 40. | Its parcels stayed for the absent member, which did not need them, and counted against the half. | A parcel that has been collected counts only if a member lacks its content. For a fill, only the members that are being filled count. It ended in five turns. |
| The sponsor's saves stayed `deposited`, turn after turn, though the other had read them. | Each start reads the labels of the parcels that have stayed. An old one replaced the nonce to be quoted with a spent one, so the next note did not count. It needs no fill, only a third member that is off. | A parcel's nonce is taken only if it is later than the member's last word. A note's needs no clock. |

Giving a fill's slips only to the members that lack it was weighed. That rests on guesses at what the others have, and would not help when an absent member's own backlog takes the half.

## What held

| Case | Result |
|---|---|
| `store/` emptied or rolled back, with two or three members and three hubs | Reads were refused until the refill, and then gave the newest state. With two members, the other stopped calling the files synced at its next start. |
| A pause of 1, 5 or 10 s, in which the member's hub is killed or frozen | It went on syncing. The first save took up to 0.3 s with three hubs, and up to 6.8 s with none left. |
| `recover` with one file's bytes damaged | It took the other two changes. That file kept its old version, and the rest could be discarded. |

No promise rests on a first fill's staying between members. A depot is still no copy, and a refill ends on a member's signed answer. The rule did keep the quota for new saves, which the half now does.

## What is left

- A synced file of over half the quota needs a meeting.
- Files with one copy may fill the quota, as when a circle's second device is parted from the first. A new save then waits for a turn, and `status` says so.
- A device that fills by depot says that the files which it has yet to fetch have no second copy, if their other holder has left no note.

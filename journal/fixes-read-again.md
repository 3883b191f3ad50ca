# The fixes for waking, parts, `sync`, evictions and SQLite, read again

In earlier releases, fixes that only their author had read caused new losses. So a second reader took these, and looked at where each meets
a cache, a metered link, a spare device, a full depot, an eviction and 0.3.1. Each suspicion below was played with real processes unless it says "by reading".

## Found

No new loss, leak or race.

| Fault | New since 0.3.1? | State |
|---|---|---|
| `ls` failed with "catching up" beside an outgrown part, while over 128 saves were waiting | Yes | [Fixed](bugs/listing-fails-beside-a-part.md) |
| After the depot is turned off, `sync` can keep exiting 3 | Yes, as a stall | [Fixed](bugs/sync-stalls-after-the-depot-is-turned-off.md) |
| A part is given as the file once its author is evicted, though a member that is away has the rest | No: the fix for parts leaves it | [Fixed](parts.md#an-evicted-author) |

**The depot that is off.** With a size of 0 a keeper refuses the other keepers' parcels too. If they differ then, a poll is never answered, or the listing stays partial,
and `sync` waits for both. It showed in 5 of 9 runs that turned off a full depot as devices reconnected, in none of 4 in which it was at rest, and in none of 3 that left it on. That cause is by reading: I did not find which parcels differed.
Calling such a keeper "not asked" is one line, but `sync` would again pass without a deposited save. The fix is to let keepers pass on what one of them has taken, which needs a bound other than the size.

**The evicted author.** `mayYetCome` takes a former member's save for lost if nobody is known to hold it. For new files that guess has just been replaced by asking every member (`Orphans`). Neither remedy was sure enough to go in unread:

| Option | Doubt |
|---|---|
| Give the part only while every member is in reach and lacks the rest | Nothing remembers their answers. In a circle that takes turns, a lost laptop's log would be unreadable for good. |
| Count the later state among the obstacles in `catchup/loss.go`, so that it is waived once all have denied it | That looks right. But the rest may be in the depot, and I had not shown that `recover` still takes it after a waiver. |

## Suspected, and sound

| Suspicion | What showed |
|---|---|
| A write over a later state that is only listed loses it | Thirteen operations on the mount, with the author in reach and not: append, overwrite, truncate, `rm`, `mv` three ways, `cp`, `ln` and others. The whole file survived each. `ln` copied the part, as the limits say. |
| Judging a `.restore` reads pages that a cache lacks, so the save fails | The restore fails first, in the same way under 0.3.1. |
| A poll hangs on a keeper that is frozen, dead, emptied or full | `sync` ended within 4.2 s each time. With two of three hubs dead it exits 3 and says why. |
| The new frames and counts break 0.3.1 | Three hubs were upgraded one at a time. A device and an admin of each release worked at every step. |
| A woken device on a metered link serves the old file, or a paused one waits | After freezes of 9 and 14 s the first gave the new file in 0.3 s at most, and the second answered at once. |
| A device whose network has stopped gets no pulse, and so wakes for ever | By reading: the network stops only when the device fails, closes or has left, and none of those wakes. |
| Sign-ons that 0.3.1 left unlisted stay so, now that the timer is gone | By reading: the server lists them as it connects to a hub. |
| A hub that stops dates its peers' devices to the year 1 | By reading: contacts only move forward. |

Also read, with nothing found: approvals, releases under a suspension, `admin locks`, the eviction's warnings, `service install`, `syncfs` and `get` on a metered link. None of those was played.

## A lead

By reading: two API requests that settle each other's names part again once they have met. If one is then held for a second admin, or refused, the other still evicts by name, and the silent device stays
with whatever it admitted unseen. A list has no such gap between its check and its limit, since it is held whole. It needs every hub's disk lost, a namesake, and a limit that falls between the two.

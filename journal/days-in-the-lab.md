# Days in the lab

The lab timed only saves that had a member awake, and its devices were awake unless a script said otherwise. People use one machine at a
time, so the figure that matters is whether a save is there at the next device. Format 2 of the workloads says where devices are and when they sleep.
[The manual](../test/workloads/README.md#days) has the fields. This page has the choices, and the first figures.

All runs were single ones, on 32 cores that other work kept at a load of 40 to 450. Shares were steady until the top of that range. Waits were not, so trust only their medians.

## The baseline

`two-shores.json` before the depot (05a99a10), and on the depot's first day (27822e7b). Every check passed in all three runs.

| | Whole, no depot | At 0.4, no depot | At 0.4, with it |
|---|---|---|---|
| Saves that a move follows | 7,247 | 3,258 | 3,283 |
| There in 10 s | **26.9%** | 27.5% | 67.9% |
| The best with no depot; with one; with one and no `recover` | 27.0%; 100%; 98.0% | 27.6%; 100%; 98.5% | 27.5%; 100%; 98.5% |
| Synced in 10 s, and the best | 33.6%; 36.6% | 38.1%; 40.1% | 38.5%; 40.0% |
| Lost laptops that took work | 11 of 12 | 5 of 5 | 0 of 5 |
| Deposited or synced, p50, and its floor | 53 s; 27 ms | 48 s; 26 ms | 83 ms; 27 ms |

The whole run was made before the prelude that is described below, and the second with it. With a depot the whole needs over 8 GB of disk, and was not played to its end.

Without a depot the product was within 0.1 of a point of what presence allows, so no faster transfer could have helped. A depot does nothing for "synced in 10 s", even at best.

Of the 1,054 saves that the depot missed, 1,003 were at moves during the east's cut. 886 were in the west, whose hubs had come back empty 6 s before it, and gave their devices nothing.
117 were in the east, whose keeper served nothing while it was cut from the other two. `travellers.json` found three more faults:

- A relayed peer that fell asleep unwarned counted as in reach, so nothing was deposited before the lid closed.
- A device that rejoined with its key had its old parcels admitted, and a replaced file came back.
- After a site was emptied, `recover` there succeeded and took nothing, so a deposited save was lost.

A second run at 0.4, on 97e88a47, got 67.7% and failed *kept*: after the west was emptied, the depot did not supply all that it listed, and 4 of 5 lost laptops took work. Once [that was fixed](depot-keepers.md), a run at 0.3 got 97.7% and passed.

## What "there" means

The device's event for "all of the content is here" would have been free. But it is the product's word, it is silent on content that a read would fetch, and it says nothing of whether the file shows.
So for 10 s after a move the lab lists the directories concerned, and reads each version that turns up. The player cannot know the right bytes, since an append's depend on what its device had.
It records all that it reads, and the checker matches that against each save and its successors. These reads go to the judge like any others. They also make a device fetch those files first.

A missing file is no proof that its deletion arrived: a file that was made and deleted at work is missing at home with no sync at all. It counts only on a device that knew of the file.

## The best

Members and one depot for each region pass on everything at once, to all whom they reach. Counting transfers would make the bound depend on a design. The price is that an overlap of 50 ms counts as
enough: `travellers.json` has many short ones, and with no depot got 45% of a best of 57%. The first version also counted what could arrive only at the tenth second exactly, which made a short workload's best 83% and not 65%.

Presence allows a lost laptop's last work to be at the desktop. The promises do not, until its owner asks. Having the lab's owner run `recover` on sitting down would have raised the product's figure with an act that is in no plan.
Taking those saves out of `there_best` would have changed what it means. So the report has `there_best_unasked` beside it.

## Sleep

Stopping a sleeper and starting it again is cheapest, but a start is not a waking: the device has to catch up, and the waits for its saves' receipts are gone. So a device that wakes during the load is frozen,
and only one that never does is shut down. 765 devices of `three-regions.json`, for 60 s with no faults, most of which never wake:

| | KiB a device | Cores |
|---|---|---|
| Frozen, with datagrams dropped as in a pause | 1,350 | 0.23 |
| A sleeper's sends hang, which stops its pings | 1,114 | 0.15 |
| And those that never wake are shut down | 315 | 0.10 |

That would gain nothing if all ran together during setup or at the end. So they take turns, 64 to a process, in the order of their circles. No process can then wait for another for ever.

At first sleepers were frozen at time 0. Their sessions looked alive for 20 s, which is no part of a plan in which they have slept since the day before. They now fall asleep in a prelude of 30 s.

A link kept all of a device's packets in order, so one to a far hub would have held up those to a near peer. There is now a queue for each round trip, behind one rate.

A join that began 0.2 s before its sponsor slept would make a member by the plan and none in fact. So a join waits for 5 s of its sponsor's time. A large first fill takes longer, and the newcomer's
reads of what it lacks then fail: 17 to 20 of 6,071 operations above. The time was not raised to hide that.

## The target

`three-regions.json` is 120,000 circles and 380,233 devices. 219,862 never wake, and 86,000 to 102,000 are awake at once. It has 42,920 moves, and 71,789 awake devices crash. Its folders are tiny, at 2 to 10 files.
At `--scale 0.005` every check passed, with and without the depot:

| | No depot | Depot | The whole, by multiplying |
|---|---|---|---|
| There in 10 s, and the best with no `recover` | 35.4%; 35.4% without one | 96.0%; 96.0% | |
| Of 53 lost laptops, took work | 34 | 6, all in the region that was cut off | |
| Devices' memory, each | 494 KiB | 616 KiB | 225 GiB, and 106 MiB a process for the plan |
| Devices' cores during the load | 0.4 | 0.4 | 80 |
| The busiest hub's cores | 0.03 | 0.07 | under 14, since that includes its idling |
| Disks of devices; of hubs | 1.9 GB in all | 1.9 GB; 0.7 GB | 380 GB; 140 GB |
| The record; judging it | 8 MB; 100 MB of memory | 8 MB | 1.6 GB; up to 20 GB |

So the estimate is 24 machines of 8 cores and 32 GiB, with `--hubs-apart --per-process 2000`, for about 25 minutes. The restart of 72,000 devices will queue for those cores.
Nothing above 0.5% has been played to its end.

## What the judge cannot see

Which hubs held a deposit is not on record, so the loss of a hub soon after it excuses it. Hubs' disks are searched once, at the end, so one that was emptied is searched only for what came after.
A slip may stay for ten minutes, which is longer than most runs. The report therefore also counts the slips left for evicted devices: none, in any run so far.

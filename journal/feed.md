# A feed of events from hubs that have no order

A security team wants one sequence of every join, eviction, unlock and admin's act. Hubs have no leader and no common order. Three see each record, two each unlock, and any may be down, restored or emptied.
Until 0.3.0 a hub kept only each device's last unlock.

Figures are from a 32-core AMD EPYC with three hub processes on loopback. The benchmarks are in `test/e2e/hubs`.

## Where the sequence is made

| Option | Outcome |
|---|---|
| One keeper tells of each circle | Not built. It may have missed an unlock, and nobody knows for sure when to stand in for it. |
| The cursor is a place for each hub, and the reader keeps nothing | Not built. It would work from any home, but tells each event two or three times, all records again after a refill, and each line's cursor grows with the hubs. |
| **The admin's home merges the hubs' records** | Chosen. Ids follow from content. One bbolt transaction adds events and moves the places. The price is that a cursor belongs to one home. |

Notices are not in the hubs' records, as they were in the draft. Every home has the whole register, so it makes their events itself.
They then have no gaps, are not read once for each hub, and a hub need not know a new kind.

## No sync for an event

The draft synced the record before each commit of the store, and beside each write of the vault. But those two already hold what an event describes.
So the record is now synced each second, and a start after a crash makes the last events again: from the store's last 256 entries with records, and from each account's last release.
A caller waits only where that would not do, as when one device unlocks twice in a second. A test counts the syncs.

`BenchmarkOneAtATime` makes 2,250 unlocks and 500 evictions. Each pair of rows was run alternately. These are the medians of each run, in milliseconds:

| | Unlock | Eviction | Worst p99 of each |
|---|---|---|---|
| No record | 5.2, 5.0, 6.4, 6.0 | 12.1, 10.6, 12.0, 12.5 | 9.5, 16.2 |
| This design | 5.8, 5.8, 5.6, 6.2 | 11.4, 11.9, 12.1, 12.1 | 9.2, 17.4 |
| The draft | 4.8, 4.6, 5.3 | 9.7, 9.0, 11.2 | 7.8, 15.8 |
| This design | 5.1, 4.4, 5.7 | 11.1, 9.1, 10.4 | 8.4, 14.7 |

Recording costs less than the noise. **So did the draft's syncs, which was a wrong guess:** on this disk, leaving them out gains nothing that can be measured.
It should save one sync's time for each eviction on a slow disk, which was not tried.

## Remembering what has been told

The draft kept every signed event's id for ever, and left out unlocks that were too old to check. Now an id that has been forgotten means a repeat, which a reader can see, and never a loss.

- Records and unlocks have separate room, two million and one million. A day's unlocks would otherwise push out the joins, which each refill brings again.
- Keys start with the event's time, so a batch touches few pages and the oldest go first. Random keys were not measured.
- An unlock's id comes from a name that the device chooses. So it counts as told for 20 minutes at most, or a device could hide every later unlock behind its first.

## Reading at scale

| Benchmark | Result |
|---|---|
| `Backlog`: 1.9 million made-up events of 380,000 devices, 4.2 million with the keepers' copies | 61 s, or 31,000 a second, each once. The reader has 16 MiB of heap and a file of 329 MiB. A poll with nothing new takes 2 ms. |
| `FleetEvents`: 120,000 real circles, with 540,000 devices | 24 s for all enrolments and joins |
| The same, after one hub is emptied and has refilled | 6 s, which gives gaps and no repeat |
| The fleet's counts, with every device unsealed and none holding a share | 4.2 s the first time, then 1.6 s |

Each ran once. Asking, merging and reading take turns, and a hub spent 30 s of CPU on the backlog, so there is room to gain. It was left, since the fleet makes about five events a second.

## What the tests found

- A backlog is kept in order by ending each hub's page at the same time. The draft ended it at the first later event. One misdated event then held two hubs back until the third had been read whole, and 353,456 events were told twice. Pages are now cut from their ends.
- An emptied hub looked like a new one to a home that had never read it. The hub now records a gap when another shows it one of its earlier marks. If no hub has one, only `hub.begin` tells of it.

## The counts

The draft had each hub count the circles of which it is the first keeper, to be summed. But a keeper that was down during an allowance calls that device sealed.
So a hub's own metrics say only what it knows of its share. For the fleet, the admin merges the keepers' word on each device that any of them doubts, by the rule that `admin devices` uses.

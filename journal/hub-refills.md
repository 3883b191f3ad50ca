# Refills, and a hub's costs that grew faster than its job

**The problem.** In the whole fleet on 0.4.0, an emptied hub took up to 7.8 GB to copy 3 GB from 50 others, and was ready after 94 s, with cores to spare.

**Now.** In one run of the whole fleet, emptied hubs were ready after 20 to 64 s, 30 at the median. The largest hub had 2.14 GB during the refill, against 1.70 before it. So the goal of 2 GB is narrowly missed.

All other figures are from three cores of a machine with a load of about 150. "Before" is 578d0561.

## Where it went

| What | Measured | Limit |
|---|---|---|
| Heap at the peak, beside 4 hubs; 23 | Unread segments 513; 1,811 MB. Runs 312; 36 MB. | What is in flight: a few MB for each link |
| A sender's heap | 157 of 168 MB in the buffers of visits that waited | Likewise |
| Pieces | Five round trips each, 32 at a time: 4,500 need over 100 s at 150 ms, less what the others offer | Two round trips, and two writes |
| Visits | 5,700 to 8,000 for 736 circles, nearly all declined while another keeper had the circle | 1,472 |
| Bytes | 202 MB received by three hubs that ended with 63 | Once each |

## Memory

A visit borrows before it asks for bytes, and a sender before it reads them. No hub may hold more than it leaves free, so a frozen one takes half at most, and a small visit always fits. Each lane and direction has its own sum, so waits form no cycle. The protocol is unchanged.

**Rejected, without building them.** Pausing a trunk's reader needs no estimate, but two hubs that collect from each other can then wait for each other. A floor for each hub grows with their number.

Real processes on loopback, alternately, with the emptied hub on one core:

| | Peak, MB | Healthy after, s | CPU of the others, s |
|---|---|---|---|
| 5 hubs, 128 circles of 8 MB: before | 1,246, 1,186, 1,203 | 10.4, 8.5, 11.5 | 5.7, 5.6, 5.6 |
| After | 368, 392, 285 | 5.2, 5.4, 4.3 | 4.5, 3.8, 4.0 |
| 24 hubs, 736 circles of 1.5 MB: before | 1,228, 1,368, 1,004 | 23.0, 25.6, 24.5 | 34, 36, 36 |
| After | 766, 670, 660 | 11.4, 11.4, 11.5 | 15, 16, 16 |

The old peak depends on how far the network outruns the hub. A first run with 24 hubs reached 3,794 MB in 40 s, and the budget alone made that 586 MB in 27 s.

## Round trips

On a fake clock, with 3 hubs 150 ms apart and 1,000 circles, each with a standby and a parcel. Three refills each agreed within 0.25 s.

| Build | Has its logs and pieces | Healthy |
|---|---|---|
| Before | 20.5 s | 20.5 s |
| A piece in two round trips, in a window that grows while they end within 1 s | 9.75 s | 16.75 s |
| And such a window for logs, and 128 bulk visits for 32 | 6.25 s | 9.25 s |

**More visits alone were worse:** 24 real hubs took 37 s for 27, since more were declined and backed off. With a second visit waiting for its turn, they took 9 s.

**A wrong guess.** I blamed the duplicate bytes on urgent pulls from both keepers, and made those take turns. Three hubs then received 329 MB for 335. A log of each visit showed [the real cause](bugs/a-refill-fetched-its-chunks-twice.md).

**On a long, lossy link it may be slower.** `slow-refill-strands-emptied-devices` passed with five seeds, and no device waited 30 s. Its two hubs were ready after these seconds, with the windows but before the turns:

| Before | 8, 24 | 18, 33 | 51, 59 | 24, 40 | 32, 35 | Mean 32 |
|---|---|---|---|---|---|---|
| After | 47, 48 | 13, 26 | 39, 52 | 37, 52 | 36, 66 | Mean 42 |

The final build passed with a sixth seed, after 23 and 48 s. With nine labs on the same three cores, that seed had three devices wait over 30 s.
Seeds differ by more than the builds. If the difference is real, a likely cause is that each bulk visit to a hub without the log has it fetch that from both keepers.

## Other costs

| Change | Before | After |
|---|---|---|
| Promises from one site only, no ping beside them, and one waking for all links: an idle hub of 40, in thousandths of a core | 47, 51, 44 | 29, 27, 27 |
| A removal reads the journal only if that has the circle's slips: reads of books and journals in a tenth of the fleet | 17 GB | 5.6 GB |
| New ids are merged into the register's: its lock for each notice, with 6,000; 60,000 | 1.8 to 2.4; 19 to 22 ms | 0.16 to 0.19; 1.2 to 1.3 ms |
| One user's quota, among 100 circles | 600 visits | none |

When a hub that gives promises is lost, its circles' devices cost one round trip more for about a second, until the reserve site has promised.

The heap may grow by 512 MB, within 40 and 100%, where it was 40%. That was reckoned and not timed: at 100% the collector already took 13% of a hub in the lab, whose hubs had never had the real setting.

In one short run of `three-regions` with a refill, side by side on overloaded cores, the hubs took 186 CPU seconds on 0.4.0, 185 before, and 125 after. So the bug fixes cost nothing that shows. The last figure includes others' changes, also to the lab's network, and its hubs were ready after 7 s for 5.

**Tried and dropped:** sending `Standbys` only when it has changed. A device relies on the repeat to try a failed save of its ticket again, and reading pieces for it is about 1% of a hub.

## What stands in the way

- **Memory.** A hub of the fleet has 1.7 GB before any refill, and reached 3.0 GB as the dormant devices returned. In a tenth, books were half of the live heap. No profile has those peaks.
- **CPU.** In a tenth the profile is flat: the scheduler 15%, the collector 13%, QUIC 10%, books 8%, syncs 5% and signatures 4%.
- **A sender with a bucket** keeps up to 4 MiB read ahead for each visit, outside the budget.
- **A hub of 0.4.0** has no budget, and is now sent 128 visits at once by each upgraded one.
- **Each new notice** still has each hub fetch all ids from one other, 1 MB for 60,000.

# Playing the target

## The questions

`three-regions.json` is 120,000 circles and 380,000 devices. One machine of 32 cores played 0.5% of it, and passed. At 3% it got through the load, but
other work then starved it, and it never settled. That left three questions which need more machines:

1. Do hubs and depots hold the whole load across regions, through its three faults, and does the share of saves that are there hold?
2. At 3%, devices kept attaching again after the load, and `recover` said 11,000 times that no depot was in reach. Was that the product or the crowded machine?
3. Were the saves of 7.6 s after a site's return, in the last run of the old fleet, the product's or the rig's?

The plan is a tenth of the target first, on 42 cores, and the whole only if that settles. These machines allow a process 20,000 open files, so the whole needs more and smaller hubs than the workload's eight.

## The runs

[The page of that time](figures-of-0.3.md#the-whole-fleet) has the figures.

**A tenth, with 12,700 devices on each machine of 8 cores,** played its load and then collapsed as the 3% had. The lab starts dormant devices 64 to a process, and gave each turn 15 s.
On a busy machine every turn ran out, so all ran at once, at a load of 14,600. A turn now lasts a tenth of `settle_s`, and the lab lists folders far less often.

**6%, with 7,600 on each,** settled in 214 s and passed. One of the 14,039 saves that could be there was not. A hub that came back had 19,990 connections for a moment.
We blamed the lab's listener, which queues dials while its hub is dead, and a backlog that we had raised. A hub of the whole run reached 19,971 with the default backlog, so that is not all of it.

**The whole** first failed in setup: giving one of 64 hubs its site takes nearly 4 s, and the lab allowed three minutes for all. The second try took 17 minutes to set up, and played all of the load, at up to 2,700 saves a second.
The admin's 10,000 evictions each succeeded at the first attempt. Afterwards three machines stopped answering. In the one whose record we read, devices attached again and again, as in the tenth. About 175,000 devices gave a final state, and the rest never did.

So its records have no end. We judged copies twice. With every machine declared destroyed, which excuses the final state, there were three violations: rewraps of 10 to 12 minutes, not traced.
That gives no share of saves that were there, so for the waits and shares we added a closing event to each copy. That judging fails its checks.

## The answers

1. The share holds: 95.3% of a possible 95.8%. It is under 98% because one laptop in twelve is lost, and its last work waits for `recover`. Whether every check passes is **not answered**.
   Depots did less well than at 6%: 1,386 of 232,110 saves were not there in time, and 2,586 of 892,889 timed saves were never called deposited. 21 were never called synced. None of these was traced.
2. The crowded machine. With fewer devices to a core, and turns that do not run out, the attaching ended and the run had no error.
3. Mostly the rig, it seems. At 6% the worst 10 s after the cut region returned had a p99 of 1.2 s, and after the emptied hubs returned, 2.0 s. In the whole they had 4.5 s and 3.3 s.
   When crashed devices started again it was 13.5 s at 6%, where the generator itself was up to 11 s late.

A next run needs fewer devices on slow machines, and room for more open files in each hub. The whole, with its false start, cost about 690 core-hours.

## A second reading of the lab's changes

A model that wrote none of them read them, and ran no fleet. All are as strict as before. The deadline is still `settle_s` after the load, the judge is unchanged, and a member with no final state is an error.

| Change | Ruling |
|---|---|
| Longer turns, and a later return of dormant devices (8a8f3221) | They leave less of the same time to settle in. The crowd that overdue turns made was an accident, and no workload's. But these runs now say nothing of all dormant devices returning at once. |
| Rarer listings (5b68ce14, 8a8f3221) | They only decide when a run may end early. A time to settle reads longer, never shorter. |
| Six minutes without progress in setup (b8570f7a) | It comes before any load or fault, and bounds no promise. It does make room for a slowness of the product's: nearly 4 s for each hub's site. |

## The fleet run that this replaces

This is one run of all of `harrowgate.json`, on the earlier 5c99697: 179,899 devices on 69 machines of 8 cores, with 16 hubs on machines of their own, and an imitated 30 ms round trip. In the peak, one machine was
destroyed at 122 s, ten were cut off from 130 to 158 s, and a hub was frozen at 140 s. Half the hubs are killed and emptied at 210 s. All six checks passed.

```sh
lockbox-lab run test/workloads/harrowgate.json --hosts ... --shard N --hubs 16 --hubs-apart --per-process 500 \
    --freeze-hub 140s --destroyed 1 --cut 75,76,77,78,79,80,81,82,83,84 --cut-from 130s --cut-to 160s
```

| | p50 | p99 | p99.9 | Worst |
|---|---|---|---|---|
| Save to synced, ms | 38.5 | 134 | 7,659 | 19,943 |
| Its floor, ms | 30.3 | 61.8 | 71.4 | 113 |
| Save to readable, ms | 44.9 | 2,834 | 11,428 | 20,187 |
| Eviction to seen, s | 1.7 | 15 | 24 | 30 |
| The same among the members in reach, s | 0.15 | 4.4 | 14 | 18 |
| Eviction to rewrapped, s | 2.0 | 21 | 55 | 80 |

The p99 of a save is 9.4 s in the 10 s after the ten machines return, 270 ms in the next, and 76 to 141 ms in every other. Here 325 devices share a core, and the
generator itself was up to 10 s late. A device took 1,452 KiB, and the busiest hub 966 MiB. [The mass return](mass-return.md#the-whole-fleet-of-020) has two earlier runs.

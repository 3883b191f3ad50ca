# The whole fleet

## The questions

Release 0.4.0 failed its whole fleet. No one machine can play even a tenth of it with rescues on, so these need many:

1. What did the fixes since 0.4.0 cost a tenth, and where does its time go now? That asks for 8 machines of 8 cores, as on 0.4.0.
2. After the work on speed, does a tenth pass with the whole fleet's 80 hubs, and is its setup quick? The same machines.
3. Does the whole fleet settle and pass its six checks, and how far is each wait from its limit? That asks for 80 such machines.
4. Does a tenth at four times the rate still collapse? That asks for 8 hubs of 4 cores and 7 machines of 8, as before.

**The whole fleet settled and passed all six checks,** with no error. Every timed save was deposited or synced, and every eviction worked at its first attempt. Most goals for the tail are missed.

| Run | Build | Outcome | Core-hours |
|---|---|---|---|
| A tenth | 578d0561 | Passed. The fixes had cost it nothing. | 22 |
| 80 hubs on 8 machines, with 19,800 devices and 7,982 evictions | 1242d670 | Passed, but the machines were full, and an eviction took 20 s. | 11 |
| A tenth | 70caa162 | Passed | 19 |
| The whole | 338f21fc | Passed | 266 |
| A tenth at four times the rate | dbdbc460 | Passed, with 93.8% of saves there, of 94.5%. 0.4.0 had 57%. | 35 |

The second question was answered by the second run, and the third run kept its 8 hubs so as to compare with the first. Each is one run, on virtual machines whose traffic passes through a tunnel on their own cores.
Hubs were put ahead of devices for a processor, as on 0.4.0. From the third run on the admin's process was too, which it was not on 0.4.0. The whole fleet's build had two faults that were found and mended later: a refilling hub's first listing could wait 1.5 s, and a device with no UDP 2 s for its depot.

## Where the time went on 0.4.0

It ran on the same number of machines, did not settle, and failed five checks. [The lab's verdicts](the-labs-verdicts.md) says why. The least is the processor time that a machine of the tenth used, over its 8 cores, so it is a floor for that code and not for the job.

| Phase, s | Least | Half of the machines | 90% | Last | Computing, % | On disk | Taken by the host | Waiting |
|---|---|---|---|---|---|---|---|---|
| Setup | 199 | 1,022 | 1,037 | 1,084 | 36 | 1 | 11 | 51 |
| The load, which is 480 s | 214 | | | | 53 | 2 | 7 | 38 |
| The dormant devices' return | 161 | 875 | 932 | 952 | 51 | 1 | 15 | 34 |
| Final states | 11 | 66 | 122 | 171 | 32 | 1 | 7 | 60 |

Setup waited 480 s for the hubs' sites. The return waited for an admin that had jammed, and for one machine that its host starved.

## Where it goes now

| Phase, s | Least | Half of the machines | 90% | Last |
|---|---|---|---|---|
| Setup | 199 | 425 | 428 | 429 |
| The dormant devices' return, from the load's end | 161 | 260 | 264 | 265 |
| Final states | 11 | 49 | 76 | 114 |

Each machine's `/proc` was read every 3 s. Sending was not timed apart, and is in the kernel's share.

| % of the 640 cores | Computing | In the kernel | On disk | Taken by the host | Idle | Sent, Gbit/s |
|---|---|---|---|---|---|---|
| Setup | 25 | 27 | 2 | 4 | 42 | 7.2 |
| Before the first fault | 17 | 20 | 1 | 6 | 56 | 3.4 |
| Europe's hubs are down | 24 | 25 | 1 | 6 | 44 | 4.4 |
| They refill | 34 | 30 | 2 | 5 | 30 | 14.2 |
| The cut and the evictions | 27 | 23 | 2 | 5 | 44 | 4.7 |
| The crash, and the 100 s after | 24 | 23 | 2 | 5 | 47 | 5.4 |
| The return and the final states | 32 | 26 | 2 | 4 | 36 | 5.8 |

| One request | Count | Limit: half; 99% | Half | 90% | 99% | Last | 0.4.0: half; 99% |
|---|---|---|---|---|---|---|---|
| Save to deposited, ms | 892,907 | 31; 96 | 64 | 182 | 2,590 | 21,765 | 73; 8,505 |
| Save to synced, ms | 315,991 | 55; 209 | 71 | 190 | 2,364 | 18,745 | 81; 7,521 |
| Sitting down, to the file being there, ms | 232,110 | About 100 | 355 | 1,065 | 3,955 | 586 over 10 s | 439; 5,441 |
| Eviction, from due to accepted, s | 10,000 | 0.34 | 0.76 | 1.6 | 2.6 | 3.5 | 400; 609 |
| The same to seen, by members in reach, s | 10,000 | | 0 | 0.8 | 2.0 | 5.9 | |
| A killed hub's device has another, s | 18,029 | About 0.3 | 0.73 | 1.1 | 1.7 | 4.8 | |

A save's limit is a round trip, its bytes and an fsync. An eviction's is what the same commands take on a fake clock, with 80 hubs at these distances and a site cut off: 0.28 to 0.38 s.

**The tail is the faults.** These are saves of one circle in twenty, from when each began until it was deposited or synced, without those that took over 25 s for want of a hub.

| When | Saves | Half, ms | 90% | 99% | Over 420 ms |
|---|---|---|---|---|---|
| No fault | 22,540 | 58 | 107 | 317 | 126 |
| Europe's hubs are down | 7,886 | 71 | 182 | 846 | 231 |
| They refill | 5,592 | 104 | 483 | 3,039 | 629 |
| The Pacific is cut off | 7,798 | 60 | 169 | 2,697 | 333 |
| The crash | 8,086 | 72 | 582 | 5,040 | 1,046 |

A synced save's p99 was 0.3 s in each 10 s before the first fault, and 13 s as some 75,000 crashed devices started. The median machine was then 11% idle, against 59%. [On one machine](the-tail-of-a-save.md) a restart with no queue takes 0.12 s.

**Why the last were last.** In setup all machines ended together, since a circle's devices are on different ones. It spent 25 s on the sites and 45 s on 120,000 enrolments, and was nine tenths done after 290 s. The last 100 s went on a few devices in each process, many of them waiting for an invite in a call that the lab gives a minute. Why those calls failed is not traced.
The return has no straggler, though the host took 44% of one machine and 31% of another during the load. The last final states are not traced.

## Sites in one list

The lab gave each hub its site by a command of its own, and each was a change of the list that 80 hubs had to take in.

| Option | |
|---|---|
| Put the sites in the first list | Tried on 0.4.0, and taken back: no command can, and the admin then miscounts the loss of a site. |
| Take the admin's distance away during setup | Tried on 0.4.0, where the sites still took 480 s. It also hides a cost that users have. |
| Make each change cheap | A change takes tens of round trips. Three of them took 18 to 25 s, so eighty would still take minutes. |
| One command for many hubs | **Chosen.** While every hub answers and has no circle, one list places them all. Otherwise they move one at a time, since a circle must keep two of its keepers. |

So the fleet no longer has 80 past lists, and this run says nothing of what those cost an admin.

## Wrong guesses

- That 80 hubs could be tried on eight machines. Ten hubs took 2.5 of a machine's 8 cores at rest, so the 20 s of an eviction there measured the queue. The fake clock answered in a minute what that run could not.
- That the tenth's 34 s to see an eviction were a fault of the product's. They were on one machine, of which the host took half.
- That cheaper devices would shorten the tail. They cost a tenth to a quarter less, and the tenth's p99 fell only from 2.9 to 2.2 s, on slower processors.

## What stands in the way

| Goal | State | In the way |
|---|---|---|
| An eviction: 0.6 s; 2 s | **0.76; 2.6** | The slowest were in the first 16 s, when the median of each 2 s was up to 1.7 s. Later it was mostly 0.6 to 0.8 s. In a tenth it is 0.46; 0.65. The admin has no profile, and shares its machine with 4,750 devices and a hub. |
| Deposited: 60 ms; 200 ms | **64; 2,590** | The queue after the crash, the refill, and the promised hold of 5 s in a site that is cut off. With no fault the p99 is 317 ms, for relays, TCP and large saves. |
| Synced: 70 ms; 420 ms | **71; 2,364** | The same queue. It is met in 27 of the 48 periods of 10 s. |
| Sitting down: 0.2 s; 1 s | **0.36; 4.0** | [Dead sites, that hold, and members that are listed and asleep](the-tail-of-a-save.md#what-stands-in-the-way). The whole's p99 is worse than the tenth's 2.3 s, and most of its misses were in the refill and the cut. |
| Four times the rate, within a point | Met: 0.7 | Deposits' p99 is then 8.3 s. No machine was full, and the host took 3% of them where it had taken 14 to 30%, so not all of the gain is the product's. |
| A refilling hub under 2 GB | Met: 1.5 to 1.8 | A hub that served the refill took 2.1 GB, and one in the return 3.0. |
| Setup in 398 s | **425** | The last joins, and enrolments that are signed before any device begins |
| The return in 322 s | Met: 260 | |

A device on a starved machine holds back even its call to a hub, for fifty times its lag. The slowest saw its eviction after 44 s, and the check allows 60. A machine that is slower still would fail it.

# The last slow saves

## The problem

At 5c99697 `rough-day` had one run at 3.59 times its floor, the other days had worst saves of 3.5 to 4.6 s, and a returning backlog took 1.7 times its floor.
We listed every slow save with its size, moment and stages, and followed up those that came back in the same circle on two machines. A save that is slow only once is usually the machine's.

The lab's figures here are from a virtual machine of 32 cores, with three to five runs side by side on one disk. The others are from whole devices on a made-up clock.

## What was no fault

| Wait | Trace |
|---|---|
| `office-day`, seed 9001, 4.5 s | In circle 104 a lid opens at 91.97 s, the save is made at 92.49, and all five flows start at 97.00. Every hub is down from 85 to 100 s, so this is the five seconds of [asking first](asking-first.md), counted from the first meeting. |
| `home-office`, seed 9003, 3.6 s | Made at 88.62 s in circle 196, inside the same outage, and 3.5 s of it with no session. `office-day` has the same plan for that seed, and a worst of 3.5 s. |
| `rough-day`, seed 9003, 16 s and never | In circle 22 a lid closes 0.5 s after a save of 5 MB, which needs 1.4 s to leave. Another device then reads a file that only the sleeper has, and a later save waits 15 s to read its file first. |
| `rough-day`, seed 9003, 3.59 times | It did not come back: 77ec512 gave 1.33, 1.40 and 1.37 on the three seeds. With four runs on a host that was short of processors, a later build gave 4 to 5 on all three, with the slow saves that we listed mostly in *fsync and receipt*. An overloaded machine gave 33. We think that the published run met such a host, but have not seen its record. |

## Three faults

**A trickle passed for the path's limit** (110557c). In circle 57 of seed 9003, 21 kB took 0.5 s and the next saves up to 1.5 s, just after a gap. The device was downloading, so it sent only requests and
receipts, and their acknowledgements waited in its downlink. The control saw a queue, took the path for full at 50 kB/s, and replaced its guess with that. A sample that was sent at under a quarter of the allowed rate now shows no limit.

**A trickle kept a spell open**, so a save had no opening by which to correct its rate. [congestion.md](congestion.md) had listed this as a small matter. The first real burst after a trickle now starts a spell.
The trickle also added up the excess of each guess at its pressed bytes, to over 20 kB, so the next save counted as the end of a long run, with no repair packets and no shelter from dips (72e7ba4).

Each row has 700 saves of up to 400 kB, at 40 ms and 30 Mbit/s, while a peer sends the device 5 MB. Figures are ms beyond the floor, at p99 and at worst. Two runs of one build differ by up to 100 ms at worst.

| | Before | A trickle shows no limit | And a burst starts a spell | And the excess is dropped, as committed |
|---|---|---|---|---|
| After a gap of 7 s | 156, 986 | 149, 331 | 110, 223 | 104, 144 |
| After a restart | 181, 482 | 141, 467 | 136, 223 | 137, 223 |
| On a settled path | 48, 57 | 125, 336 | 54, 117 | 61, 177 |

So the first rule alone made a settled path worse, and the last gains nothing that this trial can show. In `test/paths`, 150 kB after such a trickle took 925 ms over a floor of 80, and now takes under 120.
On 200 judging paths, each of the goals for saves and transfers is met on the same share as before.

**A promise outlived its flow** (e260035). A note takes the header of an unsent photo along, marked *coming*. If an eviction then ends the flow, the author sees that the peer has the header and queues nothing, and the peer
waits 1.5 s for the promise to run out. We guessed this from saves that were 1.3 to 1.7 s *on the way*, all just after an eviction or a join. Forty random schedules did not show it, and a test written from the guess did at once:
1,840 ms for 900 kB, and 250 ms now that promises end with their flow.

## In the lab

`rough-day` on seeds 9001 to 9003, with one run of each. The later build has the other changes up to 5ecb6e8 too.

| | 77ec512 | 5ecb6e8 |
|---|---|---|
| Synced p99 over the floor's | 1.33, 1.40, 1.37 | 1.36, 1.33, 1.39 |
| p99.9, ms | 578, 534, 579 | 657, 540, 490 |
| Readable p99, ms | 512, 524, 447 | 512, 490, 427 |

So the fixes do not move these figures: each concerns a few saves in 9,000. The mount has no clean run. Its one run was in the batch that was short of processors, where it gave 3.9 and the API 4.0 to 5.0.

## Five days that nobody tuned to

Each varies the `staff` group of `office-day`, with its scenes and its outage of all hubs, at a quarter to a half of its size. All passed the six checks. The two figures are two runs, the first on an earlier form of the rules for a trickle, without the last fix.

| Day | Differs in | Seed | p99 over the floor's | Worst, s |
|---|---|---|---|---|
| Overseas | 150 ms, 50 Mbit/s, 0.2% loss | 71 | 1.19, 1.25 | 1.9, 1.9 |
| Mobile | 60 ms, 8 Mbit/s, 1% loss, 30 ms of jitter | 72 | 1.39, 1.37 | 3.3, 1.7 |
| Designers | Half of the files are over 64 kB, and one in twenty over 1 MiB | 73 | 1.53, 1.61 | 0.5, 0.5 |
| Pairs | The link of `home-office`, two founders, and half of the bursts on any device | 74 | 1.46, 2.34 | 4.8, 4.8 |
| Teams | 8 to 14 devices, most bursts on any of them, with gaps of 5 to 50 ms | 75 | 1.36, 1.29 | 0.2, 0.2 |

The goal of 1.3 is met on one, and on a second in one run. The worst of *Pairs* are made while every hub is down. Its p99 rests on 37 saves, and we did not trace why it moved.

## The backlog

It still takes 1.5 to 1.9 times its floor on real packets, where it took 1.6 to 1.7. On the made-up clock, over 24 runs each:

| | Median | Range |
|---|---|---|
| As it is | 1.40 | 1.36 to 1.60 |
| A new path does not try twice the uplink's known rate | 1.41, against 1.44 in that comparison | 1.33 to 1.53 |
| No dip to check the base in the first 3 s | 1.37 | 1.29 to 1.56 |
| No dips at all | 1.35 | 1.30 to 1.53 |

None was kept. The author sends 4.7 MB for 4.0, and on real packets meeting again adds 0.12. In the slow runs it stays at 1.75 MB/s of 2.35 throughout. We take that to be the first peer's queue as it passes the files on, which the author's
acknowledgements share, so that no round finds room for more. Not passing on gave 1.25, at nearly three times the wait for the other members ([one-scheduler.md](one-scheduler.md)).

## Wrong turns

- **A burst after any pause started a spell.** At the least rate, packets are further apart than two round trips, so each one began a spell and the rate never rose again. `TestRecoversFromAnyBadSpell` caught it. One setup of the lab on that build took 115 s,
  with three files unsynced, which fits but was not traced. A spell now starts only after packets that did not have to wait.
- **Taking the largest cause in the report.** On a loaded machine that is always *on the way* or *fsync and receipt*, in every scene alike.

## Open

- A save that is made while the only other device is still joining waits 0.4 to 0.9 s. That is now the largest group beyond 400 ms: see [coming-back.md](coming-back.md#on-real-packets).
- A rename in circle 8 of seed 9002, just after a join, is 1.35 s *on the way* before and after the fix for promises, though it was among the saves that suggested that fix. It has not been traced.
- An append to a photo that has yet to leave waits for that photo. We think that this is the 1.3 to 1.5 s of circle 88 in seed 9001, but did not trace it.
- On a busy machine a stall in a path's first full round can still set its rate too low, and a save then needs several rounds to raise it. That may be why 178 kB once took 1.3 s, in the load's first second.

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

## A rate from a busy moment

`office-day` and `home-office` stayed at 1.3 to 1.75 times the floor. We played their plans on whole devices with a made-up clock, and got 1.11 and 1.23. Late timers and stalls of about 3 ms made that 1.18 and 1.26. So the rest was something that only the lab does.

A trace of the control in the lab showed it: over half of the bursts began at under 80% of the link's rate. Setup fills the machine, each path takes that for its limit, and a save is over before the search for more room begins.
With any jitter a save could not raise the rate at all, since it went a tenth faster, and the allowance for jitter took off more than that. A user's path meets the same after a download or a bad minute of Wi-Fi.

Setting up on a third of the rate gave 1.37 on the made-up clock, which is the lab's figure. Each row is one run of 120 circles of `office-day` so, and two runs of one build differ by about 0.02.

| | p99 over the floor's | Saves over 200 kB, p75 |
|---|---|---|
| Before | 1.37 | 1.52 |
| A long enough opening raises the rate, and a good spell ends a row of slow ones | 1.31 | 1.47 |
| And every save's first round goes up to half as fast again, with the two guards below | 1.26 | 1.31 |
| In its place a trial that may queue 30 ms, until a save has met the limit (5185654) | 1.23 | 1.30 |

Two guards came with it. A flight of under 29 kB no longer lowers the rate, since one stall stretches it. And the first round's window is bounded by what the path has proved, where it used to grow with every small message.
Without that bound the trial overflowed the buffer of `home-office`, and 15 large saves of 290 needed a resend, against 8. The first guard was not timed by itself.

In the lab, on 32 idle cores, with the `staff` group and the admin's sweep alone, at 200 operations a second for 45 s. The two days ran side by side on one disk, on seeds 9101 to 9103.

| | Before | After |
|---|---|---|
| `home-office`, p99 over the floor's | 1.38, 1.36, 1.36 | 1.32, 1.23, 1.24 |
| Its readable p99, ms | 467, 442, 433 | 467, 410, 430 |
| `office-day`, p99 over the floor's | 1.34, 10.1, 1.48 | 1.25, 1.33, 6.17 |
| Its saves over 200 kB beyond their floor, p90, ms | 25.8, 26.6, 30.8 | 20.2, 20.8, 21.4 |

In the runs at 10.1 and 6.17, one small save in thirty was 100 ms late too. We take that for the shared disk, as the other day was still setting up, but did not keep the records.

**It costs a queue of up to 30 ms**, during one or two saves on each path. On 100 tuning paths the goal for saves is met on 93% where it was on 94, and their 95th percentile rose from 1.51 to 1.64. For large saves it is 91% against 89, and transfers are unchanged.
A device's memory did not change. Bytes on the wire were not counted.

What is left of the tail of `home-office` is mostly saves that share the uplink with their author's next ones, which the floor does not allow for. A small save is 4.2 ms beyond its floor, of which the lab's timers and the receiver's fsync are the larger part.

## Saves behind a large file

The saves that were 1.4 to 1.9 s *on the way* after a join came back on the made-up clock once the join took as long as in the lab. In each the sponsor was sending a file of 4 or 5 MB. These are 7e06db4's tests, with 20 MB:

| Fault | Cure | Before and after, ms |
|---|---|---|
| A rename's header came ahead of its bytes, so the newcomer set out to fetch them. It did not notice when they came unasked. | The arrival ends that fetch. | 810, 224 |
| A newcomer fetched nothing until it had the list of the folder, and both that and its requests waited behind the backlog. | A fresh save's content is asked for at once, as a reader's is. | 6,600, 1,100 |
| A small save that a large one had replaced was not sent, and so was synced only with that one. | It is sent, and the receiver goes on expecting it. | 990, 144 |

The last costs at most 1 MiB for each file of over 2 MiB. `rough-day` with both changes, on seeds 9111 to 9113:

| | 90b3ba8 | 7e06db4 |
|---|---|---|
| Synced p99 over the floor's | 1.25, 1.40, 1.27 | 1.22, 1.34, 1.20 |
| Worst, s | 1.8, 3.7, 1.0 | 1.8, 1.6, 1.0 |
| Readable p99, ms | 453, 495, 436 | 448, 433, 440 |
| Through the mount, on seeds 9121 to 9123: p99 over the floor's | 1.40, 1.36, 1.34 | 1.33, 1.30, 1.28 |
| Its worst, s | 4.7, 1.3, 1.0 | 0.8, 1.8, 0.9 |

The 4.7 s were saves *on the way* after a tunnel, in circle 24. They were not traced, and we know of nothing in these changes that would cure them.

## Wrong turns

- **A burst after any pause started a spell.** At the least rate, packets are further apart than two round trips, so each one began a spell and the rate never rose again. `TestRecoversFromAnyBadSpell` caught it. One setup of the lab on that build took 115 s,
  with three files unsynced, which fits but was not traced. A spell now starts only after packets that did not have to wait.
- **Taking the largest cause in the report.** On a loaded machine that is always *on the way* or *fsync and receipt*, in every scene alike.

## Open

- A save that is made while the only other device is still joining waits 0.4 to 0.9 s. That is now the largest group beyond 400 ms: see [coming-back.md](coming-back.md#on-real-packets). Not asking the keepers would save half a second, but could put unguarded keys on the disk.
- An append to a photo that has yet to leave waits for that photo. By their scene and stages those are the worst of `rough-day`, at 1.4 to 1.8 s, but we did not trace them. The photo does not move ahead of the other photos for it.
- A save that first reads its file, on a device that has just woken or started, waited 1 to 1.5 s for that in two runs of three, and one on another device 1.8 s. None was traced.
- A rate that is too low still costs the first save or two. A trial adds only a fifth on a path of 150 ms.

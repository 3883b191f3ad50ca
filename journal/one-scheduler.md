# One scheduler for the uplink

This replaces the rules of [sending-a-save.md](sending-a-save.md), which covered only a fresh save of up to 1 MiB.

## The problem

`rough-day` had a p99 of 1,337 ms over a floor of 145. We first made the lab split each slow save into stages (4edf052). Of the saves beyond twice their floor,
the largest group, and all of the worst, were in the circles that copy in an archive or photos: 72 had *queued* for a median of 2.5 s, and at worst 8 s.

The author sent everything to every member, so a backlog had its second copy only when it had its fourth. Five files each had a rule of their own for it: leading, pushing, hedging, streaming and lanes.

Unless said otherwise, the lab's figures are from one idle machine of 8 cores, of which a run uses half. The others are from whole devices on a made-up clock (`internal/shell/device/uplink_test.go`), where work takes no time.

## The design

Package `uplink` takes events and hands out turns. What shaped it:

**Nobody says which save they wait for.** Our first thought was to rank a save by whether `Wait` had been called. But no program on the mount calls it, and a script calls it for every file of a backlog.
So a save is *fresh* if it is among the last 32, is no part of a burst or an import, and is under 2 s old when a peer appears. Among the fresh the shortest goes first.

**One first peer, not one for each save.** The uplink is the shared limit, so a second target gains nothing, and costs each header twice. The peer is chosen again whenever nothing is owed.

**How the others get it.**

| Option | |
|---|---|
| The author sends the further copies afterwards | Measured below, as *no passing on*. |
| Store and forward: the others fetch from the first once it has the file | Two uplinks must carry three copies, so five devices need 2.5 times the floor. Not built. |
| The others ask a member that is still receiving, which holds their requests | Answers are in order, so a held request blocks the lane. A file's lists exist only when its write ends. Not built. |
| **A route.** Each frame names the members that it is to pass through | Chosen. A relay keeps only ids, and reads and wraps again at its own gate out. |

The last round rejected passing on, since two routes could reorder a program's files. Order is now the receiver's business, so that objection is gone.

**Hints are never needed.** *Coming* only tells a member not to ask yet, and runs out. A relay drops what is a second late. The pull that was already there mends every gap, so the scheduler
keeps no work over a lost flow, and the simulator needed no new check.

## Measured

Five devices, in times the floor, over six runs. The files are at 44 ms and 60 Mbit/s, and the backlog is 500 files of 8 kB at 20 Mbit/s, from when the flow starts.

| | No passing on | With a route |
|---|---|---|
| 1.5 MB synced | 1.06 | 1.13 to 1.26 |
| 12 MB synced | 1.14 | 1.15 to 1.27 |
| 12 MB on all five, with three more round trips in its floor | 2.9 | 1.2 to 1.3 |
| The author sends it | 2.5 times | at most 1.1 |
| The backlog synced | 1.25 | 1.35 to 1.50 |
| The backlog on all five | 4.8 | 1.6 to 1.8, once 2.5 |

**Passing on is not free.** It fills the first peer's uplink, so its acknowledgements and its receipt queue in its router. We had expected no cost at all.

- For a small save that is the main number, so it is held until the receipt has left (7b0bade). 400 kB went from 1.08 to 1.15 times its floor to 1.04, and reached the fifth device 40 ms later.
- For bulk we tried passing on at five sixths of the rate of arrival. 12 MB took 1.17 in place of 1.20, and the backlog 1.41 in place of 1.43, which is within the spread. It needed a timer for each frame, and was not committed.

### In the lab

Synced p99 in ms, with one run of each. The floors are 145, 54 and 153.

| | `rough-day` | its readable | `office-day` | `home-office` |
|---|---|---|---|---|
| Before (4edf052) | 1,337 | 2,573 | 72.6 | 206 |
| The scheduler alone, before a fresh save's relay was held | 346 | 619 | 76.8 | |
| With the hold, a new congestion control and quicker returns (142303c) | 232 | 732 | 78.0 | 222 |
| With the later changes below, and a better rate at a save's start (1995492, on 32 cores) | 190 | 417 | 72.5 | 204 |

So the scheduler takes `rough-day` most of the way, and does nothing for the other two, whose saves are alone on their links. They stay at 1.33 times the floor, where the goal is 1.3.
Their p99 is a save of about 450 kB. Padding and packet headers add 8% to its bytes, and the two devices and the lab's timers 5 ms, which makes 1.15 to 1.2. The rest is the tenth or so of such saves
that start on a path whose rate is unknown or remembered too low, or go first to a peer that has just vanished. With the new control's first version that was a quarter, and cost them 50 to 100 ms.

The worst timed save of `rough-day` fell from 8.4 s to 0.86 s. That of `home-office` is 1.3 s, on a device that is refilling: its full downlink slows its acknowledgements, and its path's rate collapses. That has since [been mended](slow-saves.md#three-faults).

With 20 ms of jitter and a seed that we had not used, `office-day` gave 103 ms over a floor of 75, and `home-office` 226 over 172. Each had one save of 4.4 s, on a device that had just restarted and had no session for that long.
On 32 cores, these two workloads always ran side by side.

### Later changes

Each was found in the slowest saves of a run. Only those with a figure were timed by themselves.

| Change | Why |
|---|---|
| A flood keeps its chain, and other saves start a new one | A save behind 500 unsent files took their headers along: 315 to 500 ms. It now takes 60. |
| A save gains on the small ones that pass it | Shortest first made 330 kB wait 1.2 s behind an archive that filled the link. Deadlines in place of sizes would have put notes behind old photos. |
| A peer that refused is tried again once it has caught up | It was only if it had pulled from this device. Saves waited 0.3 s for it to pull them. |
| The first peer stays while it takes bulk data | On loopback an import changed peers several times in 0.1 s, and sent many headers twice. |
| A fresh save leaves a path that turns out slow | Only for a measured one. With guesses allowed, a link of 1 Mbit/s sent 256 KiB blind to each peer in turn. |

### What it costs elsewhere

- **Readable** p99 in `office-day` went from 157 to 176 ms, since a save of some size now reaches the members one after another. In `home-office` it fell from 541 to 405.
- **20,000 small files on loopback** showed no difference that the machine's noise would let us see, at 1.4 to 2.1 s against 1.5 to 2.3. Among four devices the last is about 0.4 s behind the author, as each passes them on.
  A first version put half as many in a frame, and took 1.5 s against 1.0.
- **2 GB of large files** between two devices took 4.5 s against 5.2, in one run of each. They are now pushed to the end, where the rest used to be fetched once the write was over.
- An idle scheduler has no timer and no queue.

### Through the mount

One program's saves are synced in order, and the lab is one process. So with `--mount` each note followed all the photos before it, and no order of sending could help.
The lab now tells the device that each operation is a program of its own, as each call of the API is. A program that really saves a note after its own photos still waits for them.
Counted so, `rough-day` through the mount gave 202 ms, and 1.1 s at worst. Our one run as a single program gave 5.4 s, but on a machine that had lost nearly half of its processors' time, so it is no measure.

### Left open

- A device that returns with 500 files and an eviction behind takes 1.6 to 1.7 times its floor, where the goal is 1.5. Headers and packets make 1.2, meeting again 0.1, and the rest is the rate that the author loses while its peer passes the files on.
  [slow-saves.md](slow-saves.md#the-backlog) has three more attempts.
- The first 256 KiB on a path leave before its rate is known, or known to have fallen. At 1 Mbit/s a note behind them waits 2 to 8 s, once.
- A device that is still sending its backlog to the first peer answers the others' pulls only by a trickle.

## Wrong turns

- **A deadline that forgot the headers.** A save behind a backlog takes 365 kB of earlier headers along. Its deadline counted 8 kB, so the peer was "overdue", and the next one too, and all four were sent everything.
  The headers now count, and each replacement doubles the patience, since several late peers mean a slow uplink.
- **Leaving doubtful peers off the route.** On a link of 1 Mbit/s every peer looks silent at some time. Each was then sent its own copy, and ten photos took twice their floor. They now go last on the route.
- **Counting a save as delivered once a peer had its header.** A header can go ahead in the answer to a pull. One save then waited 1.7 s for a promise to run out. A save is owed until some peer reports its content.
- **Fetching whatever two members have, after 0.4 s.** A route that starts on cold paths lags by more, and its members then asked the author too, which sent a backlog twice. They now wait while chunks keep coming.
- **A header on the bulk lane.** Twelve photos keep the urgent lane full for seconds, and the link holds bulk frames back meanwhile. A note whose earlier header was in one waited 2 s. The urgent lane now sends up to 64 such headers again.
- **Serving one peer at a time, by who has a request waiting.** On a slow link a peer's window is two or three chunks, and one answer holds them all. While that left, the peer had asked for nothing, and the other was served.
  A 31 MB file under a limit of 100 kB/s went to two peers side by side: after 576 s, 54 MB had left and neither had it. A peer now keeps its place for twice the time of its last answer. A 2 MB file took 30.7 s and 3.19 MB
  before, and 20.5 s and 2.05 MB after, and the large one now takes 33.4 MB. `sync --timeout 5s` rightly outlasted all that, since it bounds the time without progress.
- **Penalties as times.** An unfit peer ranked an hour later than the others. The simulator found a peer that had owed an answer for longer, so the unfit one was chosen again without end.
- **Trusting the report to say what has been begun.** A new flow pushed every save whose header no peer had reported. But chunks leave while a file is written, ahead of the header, so a flow that was replaced
  at that point sent 50 MB for 34. It showed only on a loaded machine, where writes and reports are slow. The scheduler now remembers, over lost flows, the saves of which more than 1 MiB has left, and only offers those.
  So it does with a large save of an earlier run or another device, which then takes no route. Offering every large save on a new flow needs no memory, but would take the route from all that was saved offline.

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
keeps no state over a lost flow, and the simulator needed no new check.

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

## Wrong turns

- **A deadline that forgot the headers.** A save behind a backlog takes 365 kB of earlier headers along. Its deadline counted 8 kB, so the peer was "overdue", and the next one too, and all four were sent everything.
  The headers now count, and each replacement doubles the patience, since several late peers mean a slow uplink.
- **Leaving doubtful peers off the route.** On a link of 1 Mbit/s every peer looks silent at some time. Each was then sent its own copy, and ten photos took twice their floor. They now go last on the route.
- **Counting a save as delivered once a peer had its header.** A header can go ahead in the answer to a pull. One save then waited 1.7 s for a promise to run out. A save is owed until some peer reports its content.
- **Fetching whatever two members have, after 0.4 s.** A route that starts on cold paths lags by more, and its members then asked the author too, which sent a backlog twice. They now wait while chunks keep coming.
- **A header on the bulk lane.** Twelve photos keep the urgent lane full for seconds, and the link holds bulk frames back meanwhile. A note whose earlier header was in one waited 2 s. The urgent lane now sends up to 64 such headers again.

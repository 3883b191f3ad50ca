# How fast to send

This model has been replaced: see [congestion.md](congestion.md).

## The problem

Five things were wanted of one sender. A save after an hour's quiet starts at the path's rate. A transfer fills a link that loses 1%.
It leaves so little queue that a save beside it is quick. It takes 25 to 60% beside a CUBIC download. It follows a tenfold drop in two
seconds. [QUIC's own Reno](transport.md) meets only the fourth.

## Options

| Option | Why not |
|---|---|
| BBR, from the program that the QUIC fork was made for | It is in that program's internal packages, so it cannot be imported. It also learns a rate only from flights that fill the path, and a save is often far smaller than that. Not built. |
| CUBIC that ignores losses when there is no queue | Fair by construction, but it fills whatever buffer the router has. Reno showed the price: 128 ms for a small save beside a transfer, against 46. Not built. |
| Always hold 40% of whatever queue there is | It needs no modes. But three such senders hold 120%, and it gives ten downloads no more room than one. Not built. |
| Delay alone, as [the bulk lane's window](bulk-lane.md) over TCP | It took 16% beside CUBIC behind a large buffer. |
| **Delay when alone, CUBIC in a crowd** | Chosen: `internal/congestion`. |

## The design

The spread of a train's acknowledgements gives the path's rate, from as few as eight packets. Alone, the window is that rate times the
empty path's round trip, plus a fixed number of bytes that make a queue of 4 to 16 ms. Losses count only when over 8% of a train goes.

Because those bytes are fixed, the queue grows as our share falls, and has doubled when someone else has half. The sender then **dips**: for a
round trip it keeps less than the path holds. If the queue goes, the path has become slower. If it stays, it is someone else's, and the sender
follows CUBIC until two later dips in a row find it gone, or six if the rate is below its best.

## What went wrong

Percentages are the transfer's share of 50 Mbit/s at 30 ms, beside one download by the kernel's CUBIC (`bench path-crowd`).

| Version | 15 ms of buffer | 50 ms | 200 ms |
|---|---|---|---|
| The first (`ceba20d`) | **74** | 33 | **16** |
| With the two changes below (`5646888`) | 49 | 32 | 41 |

- **A small buffer never holds a doubled queue**, so no dip was ever tried. Now a loss beside a queue longer than ours is also a crowd.
- **CUBIC is fair only in the long run.** In the model's test a download's slow start took the whole 200 ms, and we had 9% ten seconds later.
  A sender that was crowded out now grows to 40% of the known rate until its first loss.
  After that a share over half is cut by more than CUBIC's 30%, and one under 30% by half as much.
- **A stall looked like a crowd.** On a busy machine a transfer at 1% loss filled 70%, and once 31%, instead of 94%. The model's test showed it too (35%), once its sender
  slept at random: a pause and a stray loss set off CUBIC. Our first cure, to leave CUBIC on reaching the whole known rate, was too weak. Now a path
  on which CUBIC could not fill a third is never taken for crowded, and that test gives 83%.
- **A lazy sender looked like a slow path.** In the lab, saves of 30 kB took 100 to 200 ms on paths whose only history was the rush of setup. A train
  that nothing held back no longer lowers the rate, and one bad spell is forgotten. `office-day` went from 76 to 70 ms at p99, on a busy machine.
- **Copies to other peers did too.** With three at once, each path seemed a third as fast. All of a device's paths therefore count into one total.
- **The layer above gave way for us.** With format 2 the share behind 200 ms fell from 43% to 12%. A trace showed a window that was never full: the receiver asks for
  less when answers are slow, and the download's queue made them slow. It now allows for the link's own round trip.
- **After an outage nothing was sent for 2.6 s.** QUIC doubles its waits, and our probe could not get into its full queue of datagrams. The window is
  now told to QUIC as a time, so it sets its own timer for the probe.
- **The layer above left the link idle.** A transfer filled 87% where the release filled 94%, and we had blamed QUIC's headers. Sampled twice a second, the link was
  full and then a quarter empty, every 1.4 s. The receiver's window of requests shrank by one request for each late answer, and late answers come a whole window
  at a time, so it fell to its minimum. It is now cut in proportion to the lateness: 95%, and 94% with loss, where it had been 83%.
- **A small buffer let us out of the crowd too easily.** With 15 ms, six runs gave 50 to 66%. A trace had the sender alone for up to half of the time, at 70%. Overflows were
  counted as stray losses, which made the path seem lossy, and the way back in needed a whole train's queue to be 12 ms. Overflows no longer count, and a loss at a
  queue is a crowd if the rate is under 80% of the best. Five runs then gave 39 to 56%.
- **A drop in rate was sometimes a crowd**, for 13 s, with small saves at 80 ms instead of 43. It took a stall just before the drop: 52 of 297 timings in the model's test.
  Leaving the crowd whenever the rate collapsed cured that, and cost a fair share: 19% behind 200 ms. Now a collapse at the start of a crowd only brings a dip forward, and one drained dip ends it.
- **A larger first window** (320 KiB for 256, with fewer repair packets) was meant for first saves. It left the office's at 61 ms, and took a day at home from 1.24 times
  the floor to 1.47, since it overflows a router at 30 Mbit/s. Not kept.

## Limits

The model's test runs 27 paths on a made-up clock, beside our own rendering of CUBIC. Two corners are outside 25 to 60%, and the test says so. Both start
second. At 100 ms and 50 Mbit/s with half a round trip of buffer, the transfer takes 66%. At 200 Mbit/s behind 200 ms, it has 10 to 20% after half a minute.

Wi-Fi's jitter, policers and queues that mark packets have not been tried.

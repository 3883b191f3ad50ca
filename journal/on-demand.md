# Files on demand

A replacement laptop was of no use until its last byte had come: 40 minutes for 30 GB at 100 Mbit/s. The goals were
a usable folder in 3 s, a small read in two round trips, and a large one at 90% of the link, all while the rest fills.
Figures are from the `path-demand` row, at 100 Mbit/s and 30 ms.

## The names first

| Try | Start to usable, 20,000 files | Received by then |
|---|---|---|
| Headers without content, if the device holds nothing | the whole fill | all of it |
| Headers without content, until the device has them all | 4.6 s | 51 MB |
| And no background fetch until then | 1.5 s | 14 MB |

The first two ran on a busy machine. The first failed because a member pushes its latest saves as a link comes up, and a new
device that held one directory no longer held nothing. The second failed because those pushes started fetches. The floor for 14 MB is 1.1 s.

## A large read

The first design asked for each chunk as the reader missed it, and counted on the reader's decrypting ahead to keep several
requests out. But the reader holds its lock while it waits for a list of chunks, which is every few megabytes, and the link drains meanwhile.
A scout now runs up to 8 MB ahead, with lists of its own, and announces chunks without waiting for them. Those travel on the bulk lane,
so that a film does not queue ahead of a save's acknowledgement. What a reader is waiting for at that moment goes on the urgent one.

Each variant is one changed line of commit 569301c. They ran side by side on an idle machine, three times each.

| Variant | 200 MiB by the API, share of the link | By the mount | 64 KiB, p50 |
|---|---|---|---|
| As built | 90.9 to 91.3% | 92.6 to 92.7% | 46 to 47 ms |
| No scout | 78.2 to 79.9% | 77.9 to 79.1% | 46 ms |
| The fill goes on beside a reader | 90.8 to 91.3% | 92.0 to 92.1% | 46 to 47 ms |
| The fill queues 100 ms at a peer, not 250 | 92.5 to 93.5% | 92.0% | 46 ms |

Pausing the fill was expected to matter, and with one peer it does not: the reader's requests take that peer's window anyway. It stays
for a second peer that lacks the file and shares the downlink, which was not measured. The shorter queue lets a read start sooner. It was
not taken, as the goal is met and it has not been tried on lossy paths. With the machine's load at four times its cores, the read as built fell to 65%.

## At full size

The claim that content does not bear on the listing had not been tried. With 30.4 GB behind the 20,000 names, on a tmpfs, the new device had received
the same 13.6 MB when it became usable, in each of four runs.

## Members of different speeds

With members at 5, 30 and 100 Mbit/s, a film was read at 45 to 47% of the link, half of what the quick member gives alone. A read-ahead went to whichever
source had the emptiest window, and every window starts at 1 MiB. That is 1.7 s of the slow link, while the reader's 8 MB last 0.7 s. A reader needs its chunks in order, so it stalled on each.

| Option | Verdict |
|---|---|
| Ask only the quickest member | Two members behind slow uplinks would give the speed of one. |
| Ask again elsewhere when the reader reaches a late chunk | It sends bytes twice, and still stalls for a round trip. Not built. |
| **Measure each member's pace, and ask whichever would deliver the chunk first** | Chosen: 89 to 91%. A member that has sent nothing is given one chunk a round trip. |

In the model of `TestSlowMembersDoNotHoldUpAReader`, two slow members made a 14 s film take 93 s, and now cost under 5%. Two equal members take under 60% of the time of one.

With one member, later runs gave 85 to 88% where the first had given 92%, which looked like a cost of this change. Builds from before and after it, side by side under a heavier load, all gave 76 to 86%. So we put it down to the load.

## Reads that failed for no good reason

- Every change of membership ends all flows, and a read in that instant found nobody to ask. It now waits up to 2 s for a peer that has just been lost.
- With two peers, a request that took 1.5 s went to the other, even if only the first had the file. It now moves only to a holder.
- Closing a file waited for what it was reading ahead, and the mount closes files under its one lock. Closing now ends those waits.

These were found by reading the code.

## The order of the rest

The queue is a set of spans in no useful order, which keeps it small. Two more sets hold the queued files that were modified within two days
and within a month. A full sort by time would need an entry in memory for each file, and was not built.

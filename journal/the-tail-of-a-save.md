# The tail of a save, and of a sitting

## The problem

The typical save is near its floor, and the slowest 1% take over 2 s. The goals for those are 200 ms to deposited, 420 ms to synced, and 1 s from sitting down to the file being there.
I joined each slow one in the records to the plan: its fault, its network, its peers, and when its device had a hub, a depot and a flow.

## Where the time goes

These are two tenths of `three-regions.json`, one before this work and one after most of it. The second also has others' changes, and slower machines. Each cell counts those over the goal.

| From, s | What happens | Deposited, of 88,677 | Synced, of 32,634 | There, of 23,017 | Why |
|---|---|---|---|---|---|
| 0, 320, 420 | Nothing | 1,087; 2,011 | 92; 214 | 131; 73 | Relays, TCP, large saves, and those behind them |
| 130 | Europe's hubs are down | 1,194; 914 | 177; 149 | 1,895; 1,044 | Dead hubs were waited for. Then TCP and relays at 93 ms. |
| 190 | They refill | 2,669; 2,100 | 218; 195 | 111; 91 | The other hubs' processors |
| 240 | The Pacific is cut off | 453; 530 | 28; 52 | 858; 651 | The hold of 5 s; members that are listed and asleep |
| 300 | That heals | 327; 338 | 19; 8 | 710; 600 | Hubs catch up, and refuse QUIC meanwhile |
| 400 | 7,500 devices start | 1,929; 1,790 | 643; 587 | | The machines' processors |
| | The p99, s | 2.40; 2.18 | 2.85; 2.21 | 2.81; 2.34 | |

**The queue for shared cores sets the p99 of a save.** Of the deposits that took over a second, 59% were in the restart and 27% in the refill. Of the synced saves it was 82% and 7%.
In the restart each machine was full for 12 s, and half of the devices needed 5.8 s to reach a depot. With 29 restarts on five cores, half needed 0.12 s and the last 0.5 s, and the p99 of a deposit was 174 ms. So about 98% of that wait is the queue.
The profile of a restart is flat. I did not make devices that nobody waits for yield to the others, since only the lab's share a process.

**A sitting's tail was the product's.** Over half of Europe sits down while its hubs are dead, and those accept connections or drop them. Each waited for one hub after another.

## The changes

| Change | By itself |
|---|---|
| With sites, the keeper in the next site is dialled beside a hub whose handshake is overdue by two round trips and 0.1 s. So is its depot. | Below |
| A new session deposits fresh saves at once. It used to hold them for 2 s if a hub listed a member, which may just have fallen asleep. | In a small `two-shores`, saves over 1 s that had only that wait or the hold fell from 23 to 13, in one run each. |
| A late keeper is left, though its kernel answers, if the device has lost that hub too. | Not measured alone |

Those dials are optional, so a busy hub drops them before the handshake, and a device makes them only if its own process is idle. That is what was missing when [this was last turned down](a-lost-region.md#not-built).
Without sites a device keeps its place in its hub's line, as before.

`lost-site.json` has 120 circles. These are three seeds, with old and new in turn, and with no other changes than these and [the transports'](changing-transports.md).

| | Before | After | Floor |
|---|---|---|---|
| There, p50, ms | 924, 929, 932 | 529, 390, 383 | 190: two round trips to the next site |
| There, p90 | 3,099, 2,906, 2,866 | 941, 990, 994 | |
| Over 1 s, % | 33, 29, 35 | 10, 9, 8 | |
| Deposited, p99 | 1,419, 483, 1,579 | 738, 378, 944 | |
| Synced, p99 | 1,990, 212, 1,574 | 1,292, 213, 1,070 | |

In the tenth, the typical sitting of that minute went from 1.27 to 0.77 s.

**Wrong guesses.** I first timed the depot's dial against the last one, which may have been made in a storm, so it fired late. It now follows the search for a hub, which times a fresh connection.
And on one machine a dead hub accepts connections, while in the tenth it seems that its backlog filled, so the next site waited 0.4 s. That case now goes by the last round trip too. No fleet had been timed with it when this was written.

## What stands in the way

| What | Measured | Why it stays |
|---|---|---|
| Large saves at home | 0.24% of deposits are over the goal, and within one and a half times their floors. | The uplink |
| The hold in a site that is cut off | 5 s for each device that wakes there or has no member. It is the whole p99 of a small `two-shores`. | It is promised: no hub there can rule an eviction out. |
| A member that is listed and asleep | 0.9 s after the hub's answer, for those who move within 8 s. That alone puts the p99 of a sitting at 1.0 s. | A live one takes 0.6 s to call through the relay, and nothing tells them apart sooner. |
| A relayed peer | 12 to 100 kB take 0.14 s, and 0.47 s through a far hub, against 0.04 and 0.11 s to a depot. That is about 1% of deposits. | The author could deposit too. Both would then do so, unless a new flag said who does, and the save is synced by then. Not built. |
| TCP to a far hub | 32 files took 1.4 s. | Slow start |

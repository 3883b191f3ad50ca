# A lost region

## The problem

With QUIC to the depot, a tenth of the fleet had [82% of its saves there](where-the-time-goes.md#after-the-trunks-and-quic), against 93% with no UDP. The surviving hubs were full, and the report did not say why any save had missed.

So the lab now counts each miss under the first step that it had not taken, and its record has each depot that a device reached and why it left.

## Making it small

The workload is `three-regions.json` at 0.01, without the circles that sleep throughout, and cut off at 375 s. That is 2,746 devices. All eight hubs share one or two cores, and the devices have four or five others.

These are single runs on a machine whose load average was 70 to 320, so a core was about half of one. With two cores for the devices they starved too, and both builds fell under 40%. That said nothing about hubs.

| Hubs' cores | Build | There, of 93.8% | A killed hub's device has another: half; last | Deposited, 99% |
|---|---|---|---|---|
| 2 | Before | 93.8% | 7.0 s; 11 s | 2.2 s |
| 2 | The first four changes below | 93.8% | 0.88 s; 1.2 s | 1.9 s |
| 1 | Before | **74.0%** | 7.3 s; 9.1 s | 51 s |
| 1 | The first five | 90.9% | 0.88 s; 1.5 s | 12 s |
| 1 | The first seven | 88.1% | 1.1 s; 1.4 s | 16 s |

The last two differ by less than the machine's noise, and "before" had the worst of it. In the run before, 12.4 of the 19.8 points were readers that had a hub and no depot.

## The causes

**A busy hub looked dead.** A device left a keeper that acknowledged no packet for two round trips and 0.2 s. The comment beside that said that an overloaded hub still acknowledges. On TCP its kernel does.
On QUIC the hub itself must, so a busy moment sent all its active devices to the next hub, with their hub connections too. Their handshakes made that one late in turn. With one core, 863 calls ended so, from before the first fault.

| Change | What it gained |
|---|---|
| 1. A device whose keeper is late asks its kernel for a TCP connection, and stays if it gets one. | Calls that ended for lateness fell from 863 to 42, and to 4 in the next run. A hub that is cut off is left a round trip and 0.1 s later, and a frozen one only when its heartbeats stop, as on TCP. |
| 2. A hub whose work has waited 50 ms for a processor takes no new QUIC for 2 s. A device that has had to fall back stays on TCP for ten minutes. | Not measured alone. |
| 3. A device already watches a keeper in another site. When its hub is lost, it attaches over that connection. | The move took 7 s, and takes 0.9, with no handshake. The lab's dead hubs still accept connections, so each of two cost 2.5 s. |
| 4. A keeper that first serves a circle does not wait for one that it has lost. | 1.5 s, by reading. |
| 5. The pause before such a move is 0.1 s, and was 0.3. | 0.2 s with hubs to spare, by reading. |
| 6. A dial that can wait says so, and a busy hub drops it before the handshake: a move to a better hub, a standby's watch, a spare stream. | The lost region's devices came back over more than a minute. In the worst 20 s, 136 attached, against 428. |
| 7. A device [goes back to its own keeper](bugs/a-far-depot-for-an-hour-after-a-cut.md) after any detour. | After an overloaded start, some 300 of about 1,000 awake devices had stayed in another region. |
| 8. When a cut heals, devices give their own hub 8 s to find the others, and its depot 8 s to catch up. | Nearly all of the cut region's devices had moved away and back, just as others sat down. Most misses that were left at one core were in those 20 s. |

`path-depot-lost` has real processes, at round trips of 30 and 150 ms. "Before" is [three runs on a quiet machine](depot-transport.md), and "after" one on a busy one.

| Until another hub, s | Before | After | Goal |
|---|---|---|---|
| Killed | 0.6–0.9; 1.0–1.3 | 0.23; 0.51 | 1: met |
| Cut off, while saving | 0.8; 1.5–1.7 | 0.66; 1.3 | met; missed, since it takes three round trips to be sure and two to move |
| Cut off, idle | 2.0–3.0; 2.5–3.7 | 1.4; 3.2 | missed: heartbeats come every 2 s |
| The worst save meanwhile | 0.7–2.2; 1.3–2.8 | 0.9–2.3; 1.3–1.6 | missed, as before |

## Not built

| Option | Why not |
|---|---|
| One connection for a device | The hub's connection would move to QUIC, whose acknowledgements are the trouble, or the depot's to TCP, which [lost on Wi-Fi](depot-transport.md). The standby's would stay either way. |
| Resumed sessions | Attachments, watches and depots had them already, on both transports. Relayed streams do not, and are an estimated sixth of the handshakes. |
| No work for callers who have given up | A handshake in line is already dropped if its caller has hung up. It was cheaper to stop them from giving up. |
| Skipping a site whose keeper answers no datagram | A device that wakes during the outage needs 2.8 s for a depot and 5.4 for a hub, if dead hubs accept connections. Real ones refuse or are silent, which takes 0.3 s each. A busy hub would look dead again. |

**A wrong guess** was that processes of 1,000 devices need only one processor each, which saves a fifth or more of their CPU. A garbage collection then stalled them for up to 7 s, and their leave to talk ran out. They have two.

## What a fleet needs

[The manual's table](../docs/hubs.md#how-many) is arithmetic on these.

| | Figure | From |
|---|---|---|
| Saves | 10 a second for 1,000 people, and 17.5 at the peak; 200 kB each; 2.2 collectors | The workload's rate. The size is assumed, and the workload's own is 40 kB. |
| CPU for connections and small saves | 0.5 cores for 1,000 people, and 0.75 after a fault | The tenth, with the lab's delay lines |
| CPU for bytes | 75 ms for each MB that is saved: 33 in by QUIC, 9 to pass on, 33 out | `path-depot-busy` and `BenchmarkKeepers` |
| Cores to buy | Twice the sum | A third may be lost, and hubs that are nine tenths busy miss saves. |
| Disk | 2 GB for each person that waits, and up to 3 for [a rescue](../docs/depot.md) | Three copies. What a device in a drawer lacks waits five days. |
| Bucket | Two reads for each collection, one a week for each parcel held, and a write for each 64 MiB | As if nothing were collected in the ten minutes before it moves there |

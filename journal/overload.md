# Overload, and a slow keeper

On 0.4.0, a tenth of the fleet at four times the rate had 57% of its saves there, and nothing showed which side gave way. In the whole fleet, one machine had a third of its processors.
So each side was starved in turn on one machine, with three hubs of one core in three regions.

**The figures are rough.** Other work made the same cores up to twice as slow from one minute to the next. So most pairs ran at the same time, on four cores each, and only the two of a pair can be compared.
"Before" is the same commit with this page's changes taken out. Nothing here was run at ten times its size, which needs 40 cores.

## Which side gives way

With 900 circles and all three hubs on one core, the saves rose from 65 a second to 1,000:

| Saves begun a second | 64 | 214 | 448 | 867 | 1,031 | 104, half a minute later |
|---|---|---|---|---|---|---|
| Deposited a second | 60 | 206 | 286 | 279 | 363 | 357 |
| Their median wait, s | 0.05 | 0.06 | 2.6 | 29 | 31 | 7.4 |

The hubs stayed full for a minute after the surge. Devices left a keeper 1,928 times as mute, 463 times for UDP that was not broken, and 341 times as dead. Each of those keepers was only busy.

The hubs' profile was flat: books 15%, the collector 14%, signatures 11%, QUIC 9%, handshakes 5%, and the lab's network about 15%. So no one cost explained it, and the order of the work did:

- A device kept 32 parcels on their way, with one save in each. However long the queue grew, each save cost two signatures and nearly four offers.
- Readers, keepers' offers and every frame of a deposit stood in one queue of 1 to 6 s. A waking device needs several turns.
- A talk that waited read no heartbeats, so after 8 s its device hung up, and sent everything again elsewhere.

With the *devices* short of CPU, the tenth's symptoms appeared: most misses were readers with no hub or depot, and a killed hub's devices needed up to 18 s for another. **So I infer that the devices' machines gave way there.**
The 25 s is [the gate](what-a-hub-costs.md#devices-that-are-short-of-cpu), which stays shut for 50 times the lag beyond 0.1 s. The lag was 0.2 to 0.6 s.

The limit for a hub is the saves that its processors can take. With one save in a parcel, three hubs with a fifth of a core each took about 240 a second. With whole backlogs in a parcel only the bytes count, and that limit was not worked out.

## What was built

| Change | Where |
|---|---|
| **Gathering.** Once a parcel has gone unanswered for 0.2 s more than a round trip, later saves wait, and share the next. A device that is about to sleep holds nothing back. | `replica/depot_send.go` |
| **Queues.** A deposit waits behind the others once. Its other frames, its offers, readers and handshakes have queues with larger shares. The hub says that it is alive meanwhile. | `budget`, `depot/intake.go` |
| **Sending away.** A keeper whose small work waits 0.4 s ends its members' conversations, while another keeper says `Calm`. | `depot/swamped.go` |
| **A bound on offers** that wait at one hub: 128 MiB, where it was 16 for each other hub. Further ones cost a visit. | `depot/inbox.go` |
| **Shared looks.** Each wait for a receipt looked again at every change. Old ones now look when another ends, or once a second. | `clock/crowd.go` |

### All hubs swamped

This is `swamped.json`: about 450 saves a second for 37 s. The last two seeds ran on a machine that starved the devices too.

| Seed | Deposited a second, in the last 20 s of the surge | Deposited, p50; p99, s | There, % | p90 of saves begun 20 s after it, s | A hub's most, MB |
|---|---|---|---|---|---|
| 2, before | 237 | 5.5; 49 | 32 | 9.6 | 391 |
| 2, now | 334 | 2.0; 14 | 99 | 0.5 | 301 |
| 3, before | 112 | 28; 101 | 0 | 21 | 240 |
| 3, now | 263 | 13; 68 | 14 | 5.7 | 201 |
| 4, before | 186 | 16; 81 | 1 | 18 | 275 |
| 4, now | 342 | 6.3; 56 | 73 | 4.2 | 221 |

The "before" of seed 3 did not settle within its 60 s, and failed `same`. Its "now" had one read fail, for content that the depot was too slow to bring. At 56% of that rate the hubs were barely overloaded, and only the p99 differed: 13.8 s and 9.4.

Each change by itself, on seed 2, in two pairs:

| | Deposited a second | Deposited, p50; p99, s | There, % | Its p50, s | Synced, p99, s |
|---|---|---|---|---|---|
| Before | 244 | 7.3; 49 | 21 | never | 5.8 |
| Queues alone | 214 | 10.6; 52 | 76 | 4.3 | 8.9 |
| Gathering alone | 358 | 2.4; 19 | 96 | 6.2 | 1.1 |
| Everything | 406 | 3.5; 10 | 98 | 1.6 | 2.7 |

So gathering brings the capacity, and the queues serve the readers. **The queues cost the relay:** a save that is synced through a swamped hub takes about twice as long at the p99. Twice the share for the relay gave 1.1 s for 1.5, and took the median deposit from 2.5 s to 3.2, so it was not kept.
Gathering costs a save up to one more round trip when it follows a slow one, as behind a megabyte on a slow uplink.

### One slow hub

This is the first part of `slow-machine.json`. That load needs about a fifth of a core at each hub, and the slow one has a twelfth.

| Deposited, p90; p99, s | Seed 1 | 2 | 3, starved | 4, starved |
|---|---|---|---|---|
| Before | 6.8; 27 | 4.9; 21 | 1.1; 12 | 1.0; 11 |
| Now | 0.13; 2.5 | 0.13; 2.1 | 0.66; 5.8 | 0.87; 5.8 |
| All but the sending away | | 4.4; 33 | | |
| That hub killed, in other runs | | 0.26; 0.94 | | |

Another run with a dead hub had 0.11 and 0.41. **So a slow keeper costs as much as a dead one at the p90, and more at the p99.** Most of that is the first 2 to 3 s, until it counts as swamped.
The share of saves that were there did not change beyond the noise: 97, 98, 87 and 85% before, and 99, 98, 84 and 91% now.

| Option | Result |
|---|---|
| The device leaves a keeper that is slow to answer | It did, after 2.5 s with no first word. That was the 1,928 moves: a device cannot see that the others are as busy. |
| The hub always sends away | Not built, for that reason. |
| **Only while another keeper says that it has time** | Chosen. Earlier releases understand the refusal. A device that comes straight back is served, since the calm keeper may be out of its reach. |
| Swamped after 1 s, and not 2 | The last `Calm` from before a surge was still good, so three hubs that filled together sent each other their devices. A test caught it. |
| Take devices back as soon as the queue is short | The hub filled again, and each time they waited 2 s. It now stays shut to newcomers until it has been calm for 5 s. |

In a tenth of the fleet, hubs sent 490 devices away during the load, and 21,800 during setup and the return, when one region's hubs at a time are full. Each costs a handshake. Whether that speeds those phases up was not measured apart.

### Devices short of CPU

Waiting for receipts took 12 to 20% of overloaded devices' time. Shared looks took that from 11.6% to 9.1% in one pair, and changed no wait beyond the noise. They are kept since the cost no longer grows with the square of the backlog, which a test counts. A wait of over a second, among more than four, may end a second late.

Without the gate, a killed hub's devices found another in 1 s and not 10, at the p99. But once others woke, the lag reached 0.6 s and deposits fell from 160 a second to 80. As many saves were there: 47%. So the gate stays.

## Wrong guesses

- *It is enough to put readers and keepers ahead of deposits.* That was built first, and had 2% of saves there, against 36% in an earlier run without it. A gathered parcel has many frames, and each went to the back of a queue of 9 s. Handshakes had lost half of their share too. Work that has been let in must be let finish.
- *Keepers' visits are begun work.* A refill visits for every circle at once, so the hubs that served it looked swamped, and sent 51 devices away. With a queue of their own it was none, and deposits were as quick.
- *A hub that is calm can take devices.* For 3 s after a surge it said so, and still sent newcomers away. A second reader found that.

## What stands in the way

- **Devices that share a full machine still lose their hub.** With a third of their processors, 1 to 47% of saves were there, as the machine's other load varied. One pair had 0.9% before, and 0.7% now. A waking costs more than the machine has left, and the gate only decides who waits.
- **A slow member costs more than a dead one.** An author leaves its deposits to a member in reach. With that member at a twelfth of its speed, they took 0.53 s at the median and 2.0 at the p99, against 0.04 and 0.15 with no member.
  The author could deposit whatever a live member is slow to report. That was not built, since it would double every device's sending just when all are slow.
- **A slow hub still relays and introduces.** Only its depot sends devices away. Synced saves had a p99 of 1 to 3 s beside it, and of 0.35 to 0.6 beside a dead one.
- **A hub whose disk is slow, and not hung, sends nobody away.** Only waits for a processor count. That was not measured.

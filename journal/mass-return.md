# When thousands of devices come back at once

The first whole fleet saved quickly and reconnected badly. At the end of the load 54,000 offline devices return at one instant, and an
eviction took 12 s to reach them at p99. When a cut-off site returned, saves waited 7 to 14 s. We did not know how much of that was the
product and how much the rig, where 5,000 devices shared 8 cores.

## What a return costs

A profile of 2,150 returning devices had 76 CPU seconds in it, or 35 ms each.

| Where | Share |
|---|---|
| TLS handshakes between devices, and their half of those with hubs | 20% |
| The collector, partly for those handshakes' garbage | 18% |
| The hubs, all told | 11% |
| The lab listing every folder, twice a second, to see whether the run had settled | 8% |
| Sockets, sessions, the missed files and scheduling | the rest |

We expected most handshakes to be duplicates, since both ends of a pair dialled on the hub's word. Removing the duplicates took only an eighth off
the handshakes' CPU. A returning device has 3.4 pairs to make on average, and those are needed.

The lab's part was worse across machines than this shows. Every shard also fetched every other's list, 180,000 entries every 2 s, from the very
moment of the return. It now waits a tenth of the load's length before its first look, and only the first shard gathers.

## What changed in the product

| Change | Why |
|---|---|
| Of two devices that meet at a hub, the later dials, and the other waits 1 s | One handshake for a pair. Both see the same two stamps, so they agree on who is later. |
| A hub drops a silent device after 8.5 s, not 20 | The device gives up at 7.5 s anyway. Its peers notice at about 12 s, and used to ask for relays to it for the 8 s between. |
| A pair whose last path was direct gives it 2.5 s before the relay, not 250 ms | Silence there is a lost packet or a lost peer, and rarely a new NAT. A move of either end restores the short wait. |
| A peer that the hub has lost too is dialled every 30 s after the first 10 | It will announce itself. By arithmetic that was about 50,000 vain dials a second in the fleet. |
| A silent peer that has missed a removal is dialled every 250 ms, for ten minutes | The 1,300 or so devices that lack an eviction need not queue at a hub behind the 52,000 that do not. |
| A hub that has just fallen silent is not tried first | Its kernel accepted the connection, which held up the next hub by 2.5 s. |
| A contact is written hourly and on leaving, not at each connection | Each one was a message to every hub, and a write to every hub's disk. |

Seven machines ran 20,889 devices against two hubs, with a sweep of evictions, a frozen hub and the return. Both builds had the cheaper lab. These are single runs.

| | Before (fe43611) | After (76431e8) |
|---|---|---|
| Eviction to seen, p50 and p99 | 1.58 and 4.40 s | 1.07 and 3.41 s |
| Heal, worst | 4.84 s | 3.58 s |
| A frozen hub's devices on another, p50 and worst | 7.7 and 8.8 s | 5.7 and 8.4 s |
| Most sockets on a hub, which had about 14,500 devices then | 18,341 | 14,565 |

The extra sockets are gone, which was the fault that had voided a whole run. The waits fell by only a quarter.

## The rest is CPU that real devices do not share

With half as many devices on the same machines, the p99 was 1.48 s. In both runs the wait ended when the machines' cores came free: they were full
for 3.5 s in one and for about 1.3 s in the other. So on the rig the wait is close to 30 ms times the returning devices for each core, and quick dialling cannot get ahead of
that, since each step of a handshake joins the same queue for a core.

A returning device could dial one member and leave the others for a second. That would shorten the rig's queue, and would only delay a real laptop, so it
was not built.

The hubs' part is real. 54,000 handshakes are at least 65 CPU seconds, which is over 3 s for five hubs of four cores. A device with a member online
goes round that queue by the quick dialling above. One whose other members were all away with it cannot, and more than one eviction in a hundred leaves such a device. So a p99 of 1 s
through a return of this size needs a hub that knows whom to serve first, before the handshake. We found no way to tell it that does not let anyone on the path
follow a device from network to network.

The whole fleet, at 2,600 devices a machine, then had a p99 of 3.0 s, where 2,221 devices on one such machine had 1.0 s and 35,779 on fourteen had 2.8 s. So some of the wait
does grow with the fleet, as the hubs' part would. We did not measure what gathering the news of devices (a629b72) saves.

## The second round

With keepers and QUIC, *seen* had a p99 of 4.8 s (376d1ad), and saves a p99 of 540 ms in the 10 s in which every hub died (e0d6760).

**What the record showed.** Every one of the slowest heals began at the return. In the nine slowest circles the last member heard when it attached to a hub, or just before.
Devices attached at a flat 12,000 a second for four seconds. We took that for the hubs' queue, and for the cause.

| Change | Why | Outcome |
|---|---|---|
| A device's first TLS record has a hint, which only those who know its circle's id can recognise. A crowded hub lets the members that lack an eviction go first. | It is the way that we had not found above. A fresh nonce keeps a stranger from following the device. The hub tries 1,024 hashes at most. | Of the logs that changed after the return, 88% did so within 2 s, as before (86%). The p99 went from 4.8 to 4.7 s. |
| A device that loses its hub waits 0.3 to 0.9 s before it asks its members for a sign of life, and not at all if one has asked first | All of them asked all the others in the same instant. | The hubs' death cost 700 devices 0.6 CPU seconds in the next two seconds, and had cost 1.8. Saves' p99 was 84 ms at a fifth of the fleet, where each machine has as many devices. With half the hubs it went from 157 to 85 ms. |
| TCP waits 2 s for a pong from a member last reached over QUIC, and a TCP session is reviewed after 30 s | A busy machine answers a ping late. Up to half of the pairs on a loaded machine shook hands twice, and stayed on TCP for good. The earlier fleets were probably in part off the packet link too. | No gain in *seen*. With 3,900 devices its worst was 4.8 s before all three changes, 6.5 s after, and 7.2 s without the wait. Those are single runs of 44 evictions, with one slow machine in three. |

**So the guess was wrong, or at most half right.** The hubs' queue is real, and the hint gets round it in a test. But the tail was on the devices' machines. Their processes got about five of their
eight cores for four seconds, and we take the rest to have gone on the tunnels that carry their packets. The tail follows the machine:

| Machines, by when 90% of their devices had attached | Number | Their last log to change, median and worst |
|---|---|---|
| Within 4 s | 25 | 1.9 and 4.6 s |
| In 4 to 5 s | 30 | 2.8 and 5.4 s |
| Later, up to 8.3 s | 13 | 4.7 and 7.8 s |

A return costs a device about 50 ms of CPU on a busy machine, where it cost 35 before QUIC. A profile has no large item: 13% TLS, 14% the collector, 8% the lab's link and 5% the file of contacts.
780 such devices on five cores need several seconds in any order, and Go cannot put the urgent ones first. That rise is the likeliest reason why 3.0 s became 4.8 s, but we did not run the two builds side by side.

To take the sharing out, we ran a return and 100 evictions with 72 devices to a core, and 8,900 on one hub, which is near a hub's share in the fleet. *Seen* had a p50 of 0.24 s and a p99 of 0.94 s,
and the worst heal took 0.99 s. That is one run, with no other keeper to ask, and we have none like it without the hint. The whole fleet at that density needs 2,500 cores.

Two things were built and dropped:

- **Reviewing a TCP session at its first tick.** The moves to QUIC then fell in the very storm that had made the pongs late. One setup took 72 s where the old build's took 21, on a machine too busy to be sure of the cause.
- **The higher key waits when pings cross.** QUIC dials for each session went from 1.7 to 1.5, which is within the noise, and we could not make a test fail without it.

One thing got worse, and was not traced: saves in the first 10 s, as 30% of the devices vanish, had a p99 of 624 ms, against 328.

## The third round

`test/workloads/mass-return.json` is one machine's share of the fleet, and `--profile` now writes a profile of the five seconds around the return. These are single runs on one
8-core virtual machine, with `--start` late enough for the sessions to have settled. A return's CPU is that profile, less the load's mean over as long, for each returning device.
It includes the members, the hubs and the lab's link.

| | Before (8d35449) | After (f7f3cac) | Goal |
|---|---|---|---|
| A return's CPU, with 529 devices, which leaves cores free | 32 ms | 21 ms | 15 ms: **missed** |
| *Seen* with 2,610 devices, the fleet's density: p50 and worst of 40 | 2.10 and 4.56 s | 0.89 and 2.11 s | p99 2 s: **missed**, narrowly |
| The worst heal there | 4.56 s | 2.11 s | |
| A device's memory there | 1,007 KiB | 1,295 KiB | 1.5 MiB |

The congestion control, the scheduler and the core changed between the two builds as well. Up to 170 KiB of the memory is the QUIC listener, which is now always open.

| Change | Why | By itself, with 1,316 devices |
|---|---|---|
| [The query](coming-back.md) brings the eviction | It needs no handshake | Little, while each retry was sealed anew and ten were sent: the worst *seen* went from 2.27 to 2.14 s |
| A retry resends the same datagram. Members ping in turns, and leave a handshake that is arriving to finish. A return writes neither `contacts` nor `peers.json`. A new session's stall starts no race. | Both ends pinged on one beat, so every healed pair shook hands twice. Each member made up to four fsyncs. | Together: the profile went from 30.0 to 22.7 CPU seconds, and the worst *seen* to 1.37 s. On a made-up clock 20 heals take at most 25 handshakes, and took 40. |
| A device that is cut off pings its last hub | With every member off, it found the network by TCP alone | Not measured apart |
| A member that was last reached over QUIC is dialled over TCP every 20 s, not every 3 | Dials that hung through the gap all connected at its end | 29.5 to 26.5 CPU seconds, with settled sessions and the link's first, eager probes |

What is left has no large item: TLS is a tenth of the profile, QUIC's own loop 14%, the collector 13%, the scheduler 12% and the lab's link 12%. A device still makes 3.4
handshakes with members and one with a hub. Resuming TLS sessions would spare the signatures but not the key exchange, a few percent in all, and was not built. Putting the handshakes off until
every query on the machine is answered would probably meet the goal for *seen*, and would help no real laptop.

Two things misled us. On a journalled loop device the same run had a *seen* of 21 s, most likely from its fsyncs. And the first profiles all came to 30 CPU seconds, whatever we changed,
because the machine was full for the whole five seconds.

## The whole fleet of 0.2.0

All of `harrowgate.json` ran three times, with the cut moved from 60 s into the peak, at 130 s. Each passed the six checks as first judged.

| | 1fcba7b | a666c7b | 5c99697 | 0.1.1, cut at 60 s |
|---|---|---|---|---|
| Synced p99, ms, over a floor of 62 | 97 | 118 | 134 | 91 |
| Its worst 10 s, when the cut ends, s | 6.2 | 7.9 | 9.4 | 2.8 |
| Seen p99, s | 8.4 | 11.1 | 15.0 | 4.7 |
| The generator's worst lateness, s | 10.9 | 7.4 | 10.4 | |
| A device, KiB | 1,440 | 1,455 | 1,452 | 927 |
| Setup, s | 193 | 220 | 238 | |

These are worse than the last release's, and the goals of 300 ms and 2 s are far off. The moment of the cut differs, and 0.1.1 was not run this way, so we cannot say how much is the product. One machine's
return got cheaper (above), which did not carry over. The three runs also got slower in turn, setup included, on the same machines; the last ran beside 42 more that were timing benchmarks. No profile was taken.

In the first two, the p99 of nearly every other 10 s was 74 to 116 ms. In the third, the commonest causes of a slow save were the receipt (787), the way (744) and no session (436, with a median of 4.3 s). With the generator ten seconds
late, the cores that 325 devices share are the first suspect, and then the tunnels between the machines, which took most of a core each during setup. A first attempt with 1,500-byte tunnels never finished its setup:
a machine retransmitted 13,000 SYNs a second. We suspected the product's dials of feeding themselves.

They do not. On a made-up clock we counted one device's dials, and a repeated SYN for each second that one hung. Cut off from four members and three hubs, it makes 2 dials and 4 to 5 repeats a second, and
no more after 80 s than at first. For a machine's 2,600 devices that is about 12,000, so the figure is what devices send when nothing answers.

The count did show one waste. A member that had missed a removal drew 4 dials and 16 repeats a second from each of the others, for ten minutes. If it was last reached over QUIC the pings find it as soon, so it now draws 0.35 and 1.4 (a13e061).
That touches only circles with a recent eviction. A new profile of a return, with 529 devices, again had no large item: QUIC's loop 13%, the collector 13%, TLS 10%, the scheduler 10% and the lab's link about 15%. So the goal of 15 ms stays missed,
and the fleet's worst 10 s is not explained.

## Wrong turns

- Two runs side by side on one busy disk made the new build look worse at the median, 6.1 s against 2.6. Seeing an eviction takes several fsyncs, and the slowest
  all ended within half a second of each other, as behind a stalled disk. The comparison moved to machines of its own.
- Making every message between hubs wait 10 ms for company broke three tests, one of them because a hub briefly said that a new user had no devices. Only news of who is online
  waits now, and only above 50 arrivals a second.
- The shorter patience was first applied to admins too. An admin's heartbeat waits for an echo that may be behind a long listing, so they keep the 20 s.

## Not explained

In the whole fleet at 71ac591, synced p99 was 1.47 times the floor's, where the run before had 1.31. Its first 10 s had a p99 of 624 ms, against 328.
Neither was traced. A fifth of the blackout, on the same code and with as many devices to a machine, gave 1.30.

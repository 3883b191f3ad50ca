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

## Wrong turns

- Two runs side by side on one busy disk made the new build look worse at the median, 6.1 s against 2.6. Seeing an eviction takes several fsyncs, and the slowest
  all ended within half a second of each other, as behind a stalled disk. The comparison moved to machines of its own.
- Making every message between hubs wait 10 ms for company broke three tests, one of them because a hub briefly said that a new user had no devices. Only news of who is online
  waits now, and only above 50 arrivals a second.
- The shorter patience was first applied to admins too. An admin's heartbeat waits for an echo that may be behind a long listing, so they keep the 20 s.

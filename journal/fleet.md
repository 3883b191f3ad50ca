# Running the fleet

The aim was all of `harrowgate.json` on real code. We climbed from one machine to 11, and then ran the whole fleet to its end three times. [Performance](figures-of-0.1.md#workloads-and-the-fleet)
has the last run in full; this page has what got in the way.

| | First (1eacce6) | Second (f88c7af) | Third (732ee3d) |
|---|---|---|---|
| Device machines | 35 | 50 | 69 |
| The checks | 97 violations, [all the checker's](lab.md#what-the-lab-got-wrong) | pass | pass |
| Synced p99 | 91 ms | 76 ms | 74 ms |
| The same, just after the cut-off site returned | 7 to 14 s | 2.7 s | 0.93 s |
| Seen p99 | 12.1 s | 4.7 s | 3.0 s |
| Rewrapped, worst | 19.7 s | 7.1 s | 4.1 s |
| Healed, worst | 25.6 s | 7.1 s | 3.3 s |
| Eight emptied hubs refilled | 17 to 29 s | 15 to 24 s | not extracted |

The product, the lab and the number of machines all changed between runs, so the table does not say which helped; [a smaller comparison](mass-return.md) does. The second run's cut began 3 s
before the time that we had declared, which showed as a false wait of 33.8 s; its figures are those of a second judging with the true times. Its heals above 5.2 s were the lab's own
calls for invites, caught in TCP's back-off.

Saving was never the trouble. Its p99 was 72 to 74 ms from 2,221 devices to 179,899, since circles share nothing. Every bottleneck was in reconnecting.

## The bottlenecks, in order

**1. Reconnecting fed itself.** The workload ends with 30% of the fleet coming back at one instant. That took 15.6 s for 7,125 devices on 8 cores,
and once collapsed for 147 s. Slow handshakes were drawing relays and further dials: [the bug](bugs/reconnecting-fed-itself.md). Fixing it cut the CPU
spent to about a quarter.

**2. A returning device shook hands with several hubs at once**, since all its hanging dials got through together. See [reconnect storms](hub-storms.md).
With both fixes, 8,895 devices on one busy machine healed in 2.0 s at worst. That run had a network namespace for each of 13 shards, and the same three
outside faults as the full one.

**3. Descriptors.** The machines have a hard limit of 20,000 a process, and a hub takes 90% of that in devices. The workload kills half the hubs with 125,000
devices online, so it needed 16. That costs more than it seems: each hub verifies every log, and hears from every other.

**4. Silence looks like a NAT.** When a member goes quiet, the others ask the hub for a relay to it, until the hub notices the silence too. At the start of
the load 54,000 devices go quiet together, and every hub went from 11,200 sockets to over 19,000 for a few seconds. Allowing one request at a time for each peer
was not enough. Hubs now notice the silence before the members do, and [the extra sockets are gone](mass-return.md#what-changed-in-the-product).

It also voided the first full run. The product's listeners wait when descriptors run out, but the lab's own ended its process, so all 16 hubs died at about 16 s.
A later run was voided in its setup by the product itself: [a hub exited](bugs/hub-died-of-a-crowd.md) when it had no descriptor for a snapshot.

**5. The lab held dead sockets.** A connection closed during a partition kept its descriptor until the heal, about 3,400 a hub, which left the surviving hubs
at 18,650 during the outage. The lab now lets go after a few retries.

**6. Shared cores, which is where it stands.** A returning device needs a handshake with its hub and with each member, some 30 ms of CPU with all that follows. On its own
laptop that is nothing. In the first run 5,000 devices shared 8 cores with the tunnel that carries their packets, and the generator itself was up to 17 s late.
[The mass return](mass-return.md) separates the product's part from the rig's.

The first run also had one save of 259 s, and six that never showed on one member. All seven were made between 80 and 90 s, as the cut ended, which fits a peer that was destroyed before it
had reconnected. We did not trace them further, and neither later run had any.

**7. A frozen hub.** Its devices hear of an eviction only from a member, or once they have moved, up to 8 s later. The three slowest cases of *seen* in the third run,
3.8 to 4.1 s, all began within 4 s of the freeze.

## Raising the rate

On 33 machines (ff192ad) the p99 doubled between 7,400 and 12,700 saves a second, and we blamed the rig's cores without a profile. On 68 it was still 94 ms at 14,600, which bears that out.
It then went to 276 ms at 25,200, and this time we looked.

| Suspect | Evidence |
|---|---|
| The machines' cores | The median machine was 51 to 57% busy, and the busiest 80%. The generator's own lateness had a p99 of 4 ms. |
| Their disks | At most 7% of the time was spent waiting on them. |
| Hubs | No save touches one. The busiest used 0.65 cores. |
| The product's code | A profile of one machine had no large item but the scheduler (31%) and system calls (18%). |
| The busiest circles' links | 59 circles saved over 50 times a second. They made 17% of the last 20 s's saves, and 62% of those that took 0.2 to 5 s. |

In the slowest circle one device saved 100 files and 3 MB a second to seven peers. That is about 170 Mbit/s on a link of 100, less what deltas spare. An author sends to every member itself,
so letting the first receiver pass a save on would halve that. It was not built: no person saves at that rate.

One of that run's 894,416 saves was never seen to show on one member. It was made 11 ms into the load, and that member acknowledged it at 36 ms. The lab records nothing as shown
before its own machine's clock reaches the start, so a clock 25 ms slow explains it.

## At ten times the fleet

On paper, for 1.8 million devices and 400,000 circles, in the order that things would break:

1. **Hubs that each hold everything.** Connections divide among hubs, but logs, their verification and the news of who is online do not. Refilling cost 64 to 93 CPU seconds
   here, so it would cost 11 to 15 CPU minutes, three minutes or more on four cores, against a goal of one. 1.26 million devices online need 26 hubs of 50,000, and twice that to
   survive this workload's outage, which is close to the 64 that a hub list can hold. Each hub would have to keep only the circles for which it ranks near the top.
2. **A mass silence.** Each device that went quiet cost its hub about 2.5 extra sockets and as many handshakes. For 540,000 that is 1.35 million handshakes within ten seconds, or some
   160 cores at 1.2 ms each. Hubs would shed load just when evictions need them.
3. **A mass return** is 540,000 handshakes, 650 CPU seconds. Over 52 hubs of four cores that is about 3 s, so it holds.
4. **One admin.** 10,000 evictions in a minute are each sent to every hub: 9,000 calls a second from one process, each of which a hub must make durable.
5. **Saving does not change**, as no save touches a hub unless it is relayed. If one pair in ten were, 5,000 saves a second of about 25 kB to two or three peers would be
   about 250 Mbit/s across all hubs.

The lab would break sooner. Its first shard would judge a 5 GB record in memory, and every process expands all the circles' faults.

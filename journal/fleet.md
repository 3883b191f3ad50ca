# Running the fleet

The aim was all of `harrowgate.json` on real code. We climbed from one machine to 11 and then 51. [Performance](../docs/performance.md#workloads-and-the-fleet)
has the figures; this page has what got in the way.

Saving never did. Its p99 was 71 or 72 ms at 3,575, 7,125 and 22,325 devices, and much the same in the full fleet's peak, since circles share nothing.
Every bottleneck was in reconnecting.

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
was not enough. This is not fixed. A hub should refuse to ring a device that has just failed to answer.

It also voided the first full run. The product's listeners wait when descriptors run out, but the lab's own ended its process, so all 16 hubs died at about 16 s.

**5. The lab held dead sockets.** A connection closed during a partition kept its descriptor until the heal, about 3,400 a hub, which left the surviving hubs
at 18,650 during the outage. The lab now lets go after a few retries. The full run was made before that.

**6. Shared cores, which is where it stands.** A returning device needs a handshake with its hub and with each member, a few milliseconds of CPU in all. On its own
laptop that is nothing. Here 5,000 devices share 8 cores with the tunnel that carries their packets. When the cut-off site came back, one of its machines ran a
2 s timer many seconds late, the generator itself was up to 17 s late, and saves in those 20 s had a p99 of 7 to 14 s. After the load the run took 98 s to settle.
One machine was so slow then that the copy of its record timed out, and had to be fetched by hand.

So the misses on *seen*, *rewrapped* and *healed* are at least partly the rig's. We did not separate the hubs' part from the devices', and the hubs' part would be real.
The worst save, 259 s, fits a device that had not yet reconnected to its one online peer when that peer's machine was destroyed; we did not trace it, nor the six saves that never showed.

*Seen* within 1 s is hard for a member that returns silently, even on a fast machine: it learns that it is back only from a dial, and dialling more often costs
an idle device more. The worst at 8,895 devices was 2.0 s. Members in reach see an eviction in 0.12 s at the median.

## Raising the rate

The p99 rose from 72 to 84 ms up to 7,400 saves a second, and was 170 ms at 12,700. The median hardly moved. What gave way looks like the rig again: the devices' processes
alone used 3.8 to 4.8 of each machine's 8 cores, before the tunnels, and the generator's own lateness had a p99 of 16 ms over the run, against 5 ms at the usual rate. We took no profile at
that rate. It is not the circles themselves: a fortieth of the fleet on one machine, with each circle as busy as in that last step, had a p99 of 78 to 104 ms.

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

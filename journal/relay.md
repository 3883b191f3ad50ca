# Relaying through a hub

Relayed data must never delay a log record, and a device that has seen an eviction must be able to throw away what it has not yet sent.

Multiplexing streams on the device's one connection to its hub would open them in a round trip. But records would queue in the same socket
buffer as a 30 GB copy, whatever the priorities above it, and discarding a stream's unsent bytes would mean resetting the hub connection too. So
each stream has a TCP connection of its own from each end, and the hub copies between the two. The multiplexed form was not built. The cost is two
more handshakes and about seven round trips to open a stream, paid once a session.

The bytes are encrypted twice, once end to end and once to the hub. Dropping the outer layer after the hello would save CPU, but a gigabyte took 4.6
CPU seconds at the default limit of 1 Gbit/s, and a hub's link runs out before its cores do.

## Slow start on both legs

A relay is for networks that may pass nothing but TCP, and after a quiet moment TCP sends ten packets and waits. With 30 ms to the hub from each end, a save of
66 kB took 2.5 times its floor. A program without privileges can choose only CUBIC or Reno, and cannot turn that restart off.

| Option | |
|---|---|
| Keep the connection warm with a byte now and then | Linux also shrinks a window that is not being used, so it would take real traffic, always. Not built. |
| QUIC through a UDP relay | It would help behind a NAT with random ports, and nowhere that UDP is blocked. Not built. |
| QUIC's packets inside several TCP streams | Its loss detection would read their stalls as losses. Not built. |
| **Stripes**: more relayed streams, each with its own ten packets | Chosen. The hub's protocol is unchanged. |

Each stripe is TLS from end to end, tied to the session by an exported key. Headers stay on the session's own stream, so the receiver needs no buffer
to restore the order: it reads the stripes in turn. A reset discards what every stripe has unsent, so *Sealed* holds as before.

This is the p90 in ms of 12 saves, a second apart, on a busy machine. The round trip and the loss are each leg's. The first three versions were changed in place, and only the last is committed (15d6ff3).

| Path | Save | Floor | One stream | 16 stripes | 24, by the median rate | 24, thin shares | 24, whole flights |
|---|---|---|---|---|---|---|---|
| 30 ms, 100 Mbit/s | 66 kB | 65 | 164 | 71 | 73 | 75 | 71 |
| | 450 kB | 96 | 226 | 134 | 128 | 119 | 120 |
| | 1 MiB | 144 | 277 | | 347 | 181 | 179 |
| The same, 1% loss | 66 kB | 65 | 283 | | 159 | 381 | 212 |
| | 450 kB | 96 | 1,572 | | 1,067 | 505 | 440 |
| | 1 MiB | 144 | 3,189 | | 2,021 | 492 | 602 |
| 35 ms, 30 Mbit/s | 66 kB | 88 | 193 | | 96 | 101 | 100 |
| | 450 kB | 190 | 302 | | 227 | 275 | 225 |
| | 1 MiB | 350 | 547 | | 739 | 641 | 618 |
| 30 ms, 10 Mbit/s | 66 kB | 112 | 186 | | 212 | 220 | 215 |
| | 450 kB | 420 | 542 | | 548 | 580 | 558 |
| | 1 MiB | 899 | 1,088 | | 1,088 | 1,369 | 1,254 |

- Sixteen first flights are 200 kB, which left 450 kB just short of the goal.
- Too many stripes overflow a slow router, so the receiver times the start of a save, and the sender uses enough to fill one leg. Timing the whole first flight failed
  under loss, when nearly every flight stalls. It now times 25 kB, and the best of four counts.
- Stripes compete as 24 downloads would, so they have a quota. A fixed 512 KiB/s sent the fourth 1 MiB save to the cold stream: hence 347. It is now a third of the measured rate.
- Equal shares gave each stripe two packets of a 66 kB save. Half of all losses were then a last packet, which costs TCP 200 ms: hence 381. Each stripe now takes a whole flight in its turn.

**What stops it.** The first large save of a session only opens the stripes, and the second is sent before any rate is known. Those two are the p90 of 66 kB at 10 Mbit/s, whose later saves take 127 ms.
Slow start doubles on every stripe, so 1 MiB overflows a router at 30 Mbit/s or less about as often as it gains: its median is better, and its p90 13 to 15% worse. A lost packet
still costs a round trip or TCP's timer. At 150 ms, 24 flights are 300 kB, and a larger save pays a round trip more. Pacing the stripes, or repair shards across them, would be next.

## A fair share

A limit for each circle wastes an idle hub, and TCP's own fairness rewards whoever opens most streams. The hub has one token bucket, and each circle may
have one reservation of at most 16 KiB waiting on it. That is round robin among busy circles, with no scheduler. In the test a circle with six streams and
a circle with one each get half, within 10%.

## Devices on different hubs

Rendezvous hashing brings a circle to one hub, but not during a failover, nor when a firewall hides that hub from one device. Hubs therefore tell each other
who is connected, and pass on the request to pick up a stream. The data still crosses one hub only, the caller's.

## Newcomers

A newcomer is no member, and an open door for it would be an open relay. Its sponsor leaves a ticket, derived from the invite's secret, on its own session.
The ticket buys streams of a minute to that one device, until the invite expires.

## Small saves behind bulk copies

Each 16 KiB waited for every other busy circle's, so a 66 kB save took five rounds of the queue. On loopback at 1,000 Mbit/s, with a save every 30 ms, which alone takes 0.6 ms:

| Median of each of three runs, behind 300 copies | ms |
|---|---|
| Turns alone | 240, 242, 248 |
| A circle earns 1 MiB/s of credit while it is not queueing, and goes ahead on that | 119, 120, 120 |
| It earns a 32nd of the relay's bandwidth | 1.0, 1.2, 2.6 |
| The same, with a part kept for circles that have just rested | 0.7, 1.0, 2.7 |

The worst single save in the last row took 95 ms, on a machine with a load of 100.
The first rate was a guess, and this saver sends twice that. The second was chosen knowing so, but a rate should follow the relay's in any case. A copy is always queueing, so it earns nothing.
Copies over slow links do earn, and in a test they filled the quick lane, so that ten saves lost 0.4 to 2.1 s between them. Hence the last row.
A save still takes turns with a copy in its own circle.

Stripes were refused once a hub had enough streams of any kind. Beside 2,000 idle sessions a pair got 2 of its 25 streams. With only stripes counted, it gets all 25.

# Relaying through a hub

Relayed data must never delay a log record, and a device that has seen an eviction must be able to throw away what it has not yet sent.

Multiplexing streams on the device's one connection to its hub would open them in a round trip. But records would queue in the same socket
buffer as a 30 GB copy, whatever the priorities above it, and discarding a stream's unsent bytes would mean resetting the hub connection too. So
each stream has a TCP connection of its own from each end, and the hub copies between the two. The multiplexed form was not built. The cost is two
more handshakes and about seven round trips to open a stream, paid once a session.

The bytes are encrypted twice, once end to end and once to the hub. Dropping the outer layer after the hello would save CPU, but a gigabyte took 4.6
CPU seconds at the default limit of 1 Gbit/s, and a hub's link runs out before its cores do.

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

# NATs, proxies and the end of a partition

## The problem

Two devices behind home routers, the usual pair, always went through a hub's relay. An office that allows only its web proxy had no way to a hub.
And after a silent partition, members took up to 2.8 s to meet again, because a dial is too dear to repeat often.

## One small packet does all three jobs of finding

A QUIC handshake costs an ML-KEM key and two full packets before anything has answered, and a third of a fleet is switched off. So a device first
sends a ping of 56 bytes from its QUIC port.

- The pong's round trip chooses between [TCP and QUIC](transport.md).
- Pings from both ends open both NATs, with no agreed moment: each end just goes on pinging.
- They are cheap enough to send four times a second, so the end of a partition is found in a quarter of one.

| Option | Why not |
|---|---|
| Dial QUIC at once, and save a round trip | A key for each dial of each absent member, and no way to choose TCP on a LAN. |
| ICE, with `pion/ice` | An agent, credentials and an exchange for each pair, where the mesh already has the addresses and checks the keys. Not built. |
| TCP's simultaneous open | It fails if either router rejects strangers, where UDP does not. Not built. |

A hub already told members each other's outside address with the listening port, which is enough if the router keeps that port. For one that
changes it, a relayed device pings its hub, whose pong says where it came from, and passes that on in its next note.

Only a pinged device listens for QUIC. That was done for memory: the library's listener holds a queue of 170 kB, and with 2,221 devices in the lab
each came to 1,516 KiB with it and 1,354 without. It also leaves the port deaf to scanners that speak QUIC.

## TCP after a short partition

A TCP session that survives a partition waits out its back-off, for up to as long again. A note is now answered, and one that is not within half a
second starts the pings. The first version forgot its doubt as soon as any byte came. A heartbeat from the peer, whose own back-off happened to
end first, then left our news stuck for another second. The doubt now lasts eight seconds, and costs one new connection if it was wrong.

## The proxy

A hub's stream is already TLS, so `CONNECT` carries it as it is, and a WebSocket would add nothing short of a proxy that intercepts TLS. The direct way is raced
against the proxy, since a laptop takes `HTTPS_PROXY` home, and since hubs inside an office worked with that variable set before.

## What is left

Routers that pick a port for each destination are relayed, over TCP. So is a Linux router that accepts strangers' packets itself, if it then
gives our own ping another port; that was not tried. A relayed save of more than 14 kB pays for slow start: [the figures](figures-of-0.3.md#transfers-crowds-faults-and-relays).
Relaying QUIC's packets would cure that where UDP passes, but needs the hub to meter and authorise datagrams. Nothing that an unprivileged program
can do cures it where only TCP does.

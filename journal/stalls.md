# A session that is online and carries nothing

## The problem

QUIC had found that 1,452 bytes pass. A VPN came up, the MTU fell to 1,420, and the library never lowers its size. Every full packet was
refused, and every acknowledgement, probe and heartbeat still passed. Liveness counted packets that arrived, so the peer stayed "online" for good.
A join record is longer than one packet, so the eviction behind it never arrived, and the member went on giving files to the evicted laptop.

There were two faults: a packet size that could become wrong, and a test of liveness that did not test what mattered.

## The size

| Option | Verdict |
|---|---|
| Detect the black hole, and connect again | Each VPN start would cost a second and a handshake, and the new connection would find a size that can fail again. |
| Patch the library to step down | A fork of a fork. |
| **Never send more than 1,200 bytes** | Chosen. It is the size that QUIC may assume, and it deletes discovery. Headers take 4.7% of the link instead of 3.9%, and there are 21% more packets to encrypt. |

TCP has the same fault on Linux when large packets vanish without an ICMP message, since `tcp_mtu_probing` is off by default. That would cut a device
off from its hub too. So every connection that leaves the machine asks for segments of 1,220 bytes, which binds both directions.
That shrinks TCP's first flight, so a relay's stripes carry 10,500 bytes each, not 12,600. Left as it was, or at 11,700, a relayed save of 66 kB
took 131 ms instead of 76.

## Progress

A path can still carry less, or carry one direction only. So a connection now says whether its data is *stalled*.

- **QUIC:** no packet as large as the largest now waiting has been acknowledged for 600 ms and three round trips, and either nothing else has,
  or such packets are still being resent. Counting any acknowledgement would repeat the fault. The first version asked only for three such packets, and so
  tripped on lost repair shards, which are never resent.
- **TCP:** the kernel has had two timeouts in a row. Other systems, and the far leg of a relay, rely on the peer: in one ordered stream stuck data
  holds up the heartbeats too, so the peer dials after 12 to 16 s.

We first wanted one end-to-end rule for every transport, with the receiver reporting its count of bytes. On a slow TCP link that report waits behind the
peer's own megabytes, so a busy session would have been replaced again and again. It was not built.

A stalled session is only *suspect*. The device dials beside it, with QUIC and with TCP at 536 bytes a segment, and neither waits for the other. A handshake has
more than a kilobyte of keys in each direction, so one that ends has proved its path. If the old session has recovered by then, it stays, so a
wrong alarm costs one handshake.

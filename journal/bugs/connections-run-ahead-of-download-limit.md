# Each connection ran a quarter of a megabyte ahead of a low download limit

**Found by** the tester of connections. With `--download-limit 20KB` and five members saving over TCP, 1.4 to 1.6 MB came in within 10 s.

**Cause.** Over TCP the bulk lane is limited by slow acks, and a sender's first window was 256 KiB whatever the receiver could take.

**Wrong guess.** The kernel's buffers were blamed. `ss` showed them empty, with 262 KiB read from each connection.

**Fix.** A window starts at 32 KiB. It opens to 256 KiB at the first ack that confirms 8 KiB at once, which a receiver with a limit under 160 KiB/s never sends. So nothing new is on the wire. The same case takes in 0.37 MB.

**Rejected.** Reading the bulk lane slowly would put an eviction behind it. A note that names the limit would change the link's format.

**Test.** `TestAFirstTransferStaysNearALowLimit` and `TestOneWholePieceConfirmedOpensTheWindow`.

**Cost.** A TCP connection's first large transfer can take a round trip more. At 100 Mbit/s and 30 ms, the medians of five first saves were 169 ms for 200 kB and 405 ms for 2 MB, against 165 and 370 ms in 0.2.0.

**Left.** A sender of 0.2.0 still starts at 256 KiB. So does any under a limit of 160 KiB/s or more, where that is under 2 s.

Through a relay with a round trip of 200 ms, on a busy machine, the first save of 2 MB reached its peer in 0.9 to 1.2 s, against 0.7 to 0.8 s in 0.2.0 (four runs each). Saves of 200 kB differed by under 0.1 s.

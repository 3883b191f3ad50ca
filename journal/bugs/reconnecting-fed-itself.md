# A mass reconnection fed itself

**Symptom.** When the offline 30% of a fleet came back at once, the time until logs agreed grew much faster than the fleet:
4.5 s for 3,575 devices on 8 cores, and 15.6 s for 7,125. On six contended cores, 4,374 devices took 147 s to settle.

**Cause.** Half the CPU was in TLS handshakes, and over a quarter in opening relayed streams that nobody needed. A direct
dial that had connected, but whose handshake was slow, counted as failed after 250 ms. The relay was then tried too, for three
more handshakes, and a new round began every 3 s. Both ends did this. So being slow made more work, which made it slower.
Apart from that, each member of a circle kept two or three relay requests open for a peer that had just gone silent. A hub with
7,500 devices reached 19,180 sockets that way.

**What let it in.** The dialling rules were tested on a fake clock, where a handshake costs nothing, and between a few real
processes, where it costs a millisecond. Neither has a machine that is short of CPU.

**Fix and test.** Once an address answers, other attempts for that peer wait up to 4 s for its handshake, and only one relay
request is open at a time. The certificate, which was signed and verified anew for every handshake, is now filled in from a
blank. Side by side on three contended cores each, the return of a third of 2,200 devices went from 90 CPU seconds and 24 s
to 24 CPU seconds and 7.4 s. `TestSlowHandshakeIsLeftToFinish` and `TestSilentMemberHoldsOneRelayAtATime` failed before.

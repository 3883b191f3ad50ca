# No new connection was made on a path that dropped large packets

**Found by** the tester of connections.

**Symptom.** A path silently dropped packets of over 1,200 bytes. The session recovered, but after a restart no member or hub was reached again.

**Cause.** The smallest segments were tried only beside a stalled session. With none, TCP connected, and the handshake's full segments never passed.

**Fix.** Every handshake over TCP, with a member, a hub or a sponsor, asks the kernel each second whether it is retransmitting in vain, or has later bytes and not the first. If so a second
connection with the smallest segments runs beside it. Dialling again on any slow handshake would have doubled the load on a hub in a storm.

**What is left.** Only Linux tells this, and only there are segments limited. [A script](../../test/known/testdata/narrow-path-outside-linux.py) runs the other systems' code on Linux, where it fails. Their own kernels may find the smaller size, which has not been tried.
This is no limit of design. But only a socket option makes the other end send small segments, and each system has its own, so a fix needs a Mac and a Windows machine to run on.

**Test.** `TestAHandshakePassesAPathThatWasNarrowFromTheStart`.

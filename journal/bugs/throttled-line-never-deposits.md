# A throttled line never deposited

**Symptom.** At 64 kbit/s with 8 s of buffer, a file of 320 kB kept the line full, and was not deposited in two minutes.

**Cause.** The transfer filled the buffer, so the hub's heartbeats came late. The device took itself for cut off, which reset the transfer, and began again. Four more deadlines took progress for death:
the pipe's own 8 s, the same on the other lane's connection, the 3 s to dial that connection, and the fetcher's 15 s for one chunk.

**Fix.** The device is still held. But if packets from its depot have come meanwhile, the session stays, and its frames wait until a hub has answered or the five seconds are over.
Any packet on either lane is a sign of life, and any part of a frame is one to the fetcher. [The transport's page](../depot-transport.md#a-slow-line) has the figures.

**Tests.** `TestATransferOutlivesTheHeartbeatsThatItHoldsUp`, `TestADepotThatIsHeardKeepsItsSessionAndItsFramesWaitOutTheHold`. The two connections of TCP were tried only by hand, with real processes.

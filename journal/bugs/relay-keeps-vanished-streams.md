# A hub never freed a relayed stream whose two ends had vanished

**Found by** the tester of connections.

**Symptom.** After a firewall had lost its state 75 times, a hub held both devices' quota of 128 streams for good.

**Cause.** A relay only copies, so with both ends gone it never writes, and never learns of it.

**Fix.** Both of a stream's connections have TCP keep-alives, which end it in about a minute. A deadline on silence would have ended idle stripes, which have no heartbeat.

**Cost.** Two small packets every 30 s for each end of an idle stream.

**Test.** `TestAStreamEndsOnceItsEndsHaveVanished`.

# `recover` did not wait for a depot

**Found by** a model that played the whole fleet on 0.4.0. `recover` said "no depot is in reach" in 3,835 spells, of 9 s at the median, and each ended by itself.

**Cause.** It gave a depot 3 s from the start or from a hub's answer, which suits a command that can go on without one. A device that was still in a hub's queue, or waiting for its leave to talk, was told that there was none.
So was one whose session ended midway, because it had moved to a nearer keeper or to QUIC.

**Fix.** The shell already says when it has tried every keeper in vain. `recover` has it try them afresh, and waits for that word, or for two minutes. Listing, taking and discarding each start again in the next session.

**Cost.** Where packets to all three keepers vanish, the error comes after up to three dials have run out, and not after 3 s.

**Tests.** `TestRecoveryWaitsForADeviceThatIsStillConnecting`, `TestRecoveryGivesUpOnceNoKeeperIsLeftOrNoneEverServes` and `TestRecoveryOutlastsAChangeOfSession`, in `replica`.

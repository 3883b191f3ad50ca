# A repaired version was vouched for by the wrong commit

**Symptom.** Found by reading, and confirmed by a test. A save's chunk was damaged and fetched again while the save's own commit was still waiting. That commit
then called the version durable, though the new chunk lay unsynced in a bulk pack.

**Cause.** An entry had one flag for "queued for a commit", and there are two lanes. Queueing it on the second did nothing.

**What let it in.** It needs damage, its discovery and a round trip within one slow fsync. The simulator damages a home only after the circle has settled.

**Fix and test.** An entry counts the commits that it waits for, and is durable after the last. `TestRepairedVersionWaitsForTheCommitOfItsRepair`.

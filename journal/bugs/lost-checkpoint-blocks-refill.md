# A device that had lost its checkpoints could pass on nothing

**Found by** the tester of disks.

**Symptom.** `verify` passed, and a new device stayed `catching-up` for good.

**Cause.** The index had forgotten the headers under the checkpoint. Without that, no peer could admit what follows them, and nothing noticed.

**Fix.** A start now checks the invariant that only tests did: every admitted dot is here, wanted or under a checkpoint. If not, the index is rebuilt, which finds those versions stranded and writes them again. A second copy in the index would have spared the rebuild, but not for a home of 0.2.0.

**Cost.** The rebuilt store lacks headers that it once shared, so it is `catching-up` until it meets a member or the others are evicted.

**Test.** `TestFolderIsPassedOnAfterTheCheckpointsAreLost`.

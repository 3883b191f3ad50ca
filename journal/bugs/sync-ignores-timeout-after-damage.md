# `sync` ignored its timeout after damage to a segment

**Found by** the tester of the core, by damaging each file of a home in turn.

**Symptom.** After a kill and a zeroed block, with the other member off, `sync --timeout 3s` never returned.

**Cause.** A wait that gives up on the members still waits for the disk, with no bound. The versions behind the gap were stranded, and so in no report, not even the device's own. They could not count as
saved until they were said again, and that needs a member.

**Fix.** For a barrier, a stranded version is saved if it is durable. One that a fork strands before its commit still waits. Neither is synced.

**Test.** `TestBarrierIsSavedThoughVersionsBehindAGapNeedAMember` and `TestBarrierIsNotSavedByAForkThatCutsACommitShort`.

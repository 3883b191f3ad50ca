# A change was called deposited behind a save that a checkpoint lists as pending

Found by the simulator, in seed 7800005582 at 1f58a3c9.

**Symptom.** A metered member had the headers of a save and of a deletion that follows it, but not the save's bytes. A checkpoint listed both as pending. The author went apart and deleted the saved file. The first deletion was then called deposited, and waited for good once the author was evicted.

**Cause.** The second deletion settled the save on the author alone. The rule for such saves skipped all that a checkpoint covers, even the pending.

**Fix.** The verdict comes from [a stand-in](../stand-in.md), which is told nothing of what has settled here.

**Tests.** `TestADeletionThatIsOnlyHereFreesNothingUnderACheckpoint`, and the scene `half-told`.

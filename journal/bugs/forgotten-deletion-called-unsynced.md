# `status` called a synced deletion unsynced

**Found by** a model's test of restarts, where the restarted replica disagreed with the live one.

**Symptom.** Two deletions counted as only on this device, though a receipt would have passed them.

**Cause.** `status` wanted them among a peer's copies. A peer that has a checkpoint over them reports only their headers.

**Fix.** A settled deletion is synced once another member has its header, unblocked. `leave` still wants the copy.

**Test.** `TestStatusAndReceiptsAgreeOnADeletionThatThePeerHasForgotten`.

# `verify` passed on a member that had lost its newest segment

**Found by** the tester of the record of clients' requests. 0.2.0 has it too.

**Symptom.** One of two devices lost its newest segment and its index. With the other off it said `catching-up`, but `verify` found no damage, with ten synced files gone.

**Cause.** Only the watermark shows such a loss on a device with peers, and `verify` never asked it.

**Fix.** `verify` waits for a refill that is under way, and fails if the store is still not filled and lacks headers that it once shared. That covers an old or emptied store too.

**Left.** If the lost segment had only unsynced saves, the watermark is reached. `export` then fails, but `verify` passes on a device with peers.

**Test.** `TestVerifyFailsUntilALostNewestSegmentIsBack`.

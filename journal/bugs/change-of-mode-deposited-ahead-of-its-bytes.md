# A change of mode was called deposited without its bytes

Found by the simulator, in seed 8600100021.

**Symptom.** A laptop imported a file and changed its mode, while another device overwrote it. The change was called deposited, and waited for good on the others.

**Cause.** A change to unsynced bytes needs those, and goes without them since they come with the edit. It waited for that only if the edit was due. An import is not due before its commit, and this one had been replaced by then, so its bytes never left.

**Fix.** Such a change waits until the edit's bytes are elsewhere. If the edit is replaced first, the change brings them itself.

**Test.** `TestAChangeOfModeIsNotDepositedAheadOfItsBytes`.

# A deposited save waited behind a disputed version

Found by the simulator, in seed 7800036208 at 1f58a3c9.

**Symptom.** An empty member listed an old version, and then disputed a lone device's checkpoint that removed it. A deposited save that follows that version never showed.

**Cause.** A checkpoint does not bury what is disputed. The deletion then came under the checkpoint, and so bypassed package `firm`. The version left the folder, and stayed pending.

**Fix.** A version that shows on a checkpoint's word buries the disputed ones that it has replaced.

**Test.** `TestNothingWaitsForADisputedVersionOnceItsSuccessorHasCome`.

# `sync` on a full disk never gave up

**Found by** the tester of the core. Release 0.2.0 did not have it.

**Symptom.** With another member's saves to come, `lockbox sync` still waited after 100 s.

**Cause.** A full disk pulls every five seconds, in case there are deletions. The headers counted as progress when they came, though they were then refused.

**Fix.** On a full disk a frame is progress only if it brought chunks that were kept. A deletion counts when it is committed. A wait that ends on a full disk says that the disk is full.

**Test.** `TestHeadersThatDoNotFitAreNoProgress`.

# The draft of a held file came back ignored

**Found by** the tester of the mount's fixes.

**Symptom.** After a kill during `tar x`, a sparse file stayed ignored with no rules.

**Cause.** A draft recorded the side of its lease, and held files are on the private one.

**Fix.** The draft of a held file that has no version does not say that it is ignored, so the rules decide at the start.

**Test.** `TestDraftOfAHeldFileSyncsAfterAKill`.

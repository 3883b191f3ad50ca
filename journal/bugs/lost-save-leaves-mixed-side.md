# A lost save leaves a mixed side of a unit

**Open.** Found by a model's [last outside check of 0.3.1](../outside-check.md#release-031).

**Symptom.** A device lost its content after an unsynced `put` of a unit, which another device changed meanwhile. The conflict copy had that `put`'s deletion and none of its edits. `verify` passed. Release 0.3.0 does it too.

**Cause.** Not traced. A deletion needs no content, so it probably outlives the waiver of the rest. No fix was tried.

**Test.** [A known script](../../test/known/testdata/lost-save-leaves-mixed-side.py), which is expected to fail.

# A restore on a cache was saved without its bytes

**Found by** the simulator, and traced by a model testing 0.3.0 (seed 4200082455).

**Symptom.** It was called synced, though its author lacked the content.

**Cause.** Over a file that only a move kept, its draft had the shape of a rename.

**Fix.** `onlyTweaks` goes by the draft's cause first.

**Test.** `TestARestoreOverAMoveNeedsItsBytes`.

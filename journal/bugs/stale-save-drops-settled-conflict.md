# An editor dropped a conflict that was settled beside it

**Found by** a model testing 0.3.0, in the area of histories.

**Symptom.** After `mv COPY FILE`, or a merge by hand, an open editor's save dropped the other device's lines.

**Cause.** Every save on the mount counted as this device's own work, which any reader of the old version may replace.

**Fix.** A save that is another device's file, or takes lines from a conflict copy, leaves other processes behind. While a file has a copy, its saves may be compared with that. The invariant is that [a save replaces only what its process has read](../stale-saves.md#no-excuses).

**Test.** `TestAnEditorHasNotReadAConflictThatWasSettledBesideIt`.

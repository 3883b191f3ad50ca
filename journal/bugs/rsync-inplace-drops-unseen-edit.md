# `rsync --inplace` dropped an unread edit

**Found by** a model testing the mount.

**Symptom.** A delta transfer of an old copy left no conflict copy.

**Cause.** It skips the blocks that match, and so passed for an update to a part.

**Fix.** What `rsync` saves is always judged as a whole file. The invariant is that [a save replaces only what its process has read](../stale-saves.md#no-excuses).

**Test.** `TestRsyncInPlaceSparesTheEdit`.

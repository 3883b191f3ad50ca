# An edit died with an editor's backup

**Found by** a model testing the mount.

**Symptom.** An edit followed its file to `f~`, which the editor then deleted.

**Cause.** The rescue of an earlier edit had dropped the sightings by which the deletion would have spared it.

**Fix.** Deleting an unread version that was written under another name is judged against what has that name now. The invariant is that [a save replaces only what its process has read](../stale-saves.md#no-excuses).

**Test.** `TestAnEditThatFollowsItsFileIntoABackupStays`.

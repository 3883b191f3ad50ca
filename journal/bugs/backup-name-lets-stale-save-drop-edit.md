# A backup under an unknown name counted as a reading

**Found by** a model testing 0.3.0, in the area of the known limits.

**Symptom.** A program copied `f` to `f.backup`, saved its old buffer and deleted the backup.

**Cause.** Only four endings were known as a backup's.

**Fix.** A second reading is taken back if its process saves those very bytes under another name, or if its save is nearer to the earlier version. An editor that reloads and undoes the edit now leaves a copy. A backup outside the folder, under an unknown name, still counts as a reading if both changed the same lines or the versions cannot be compared. The invariant is that [a save replaces only what its process has read](../stale-saves.md#no-excuses).

**Test.** `TestABackupUnderAnyNameIsNoReading`.

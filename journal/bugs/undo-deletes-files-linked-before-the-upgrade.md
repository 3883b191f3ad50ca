# An undo deleted files that were linked before the upgrade

**Found** by a model testing 0.3.0, in upgrades and backups.

**Symptom.** Their first names went, unlisted.

**Cause.** The carrier with which a split replaces a file counted as its device's change. Striking it cut every device's twin.

**Fix.** A carrier that says what it replaces, when all names have been carried, is no change. One that only claims to be a split still is.

**Test.** `TestUndoLeavesTheFilesThatTheDeviceHasOnlySplit`.

# A restore to before the upgrade broke a repository

**Found** by a model testing 0.3.0, in upgrades and backups.

**Symptom.** Every old file was `beyond-history`, and the newer objects were removed.

**Cause.** The upgrade's copy of a unit has the dates of its source, so it was chosen for a time at which it did not exist.

**Fix.** A directory that was written whole counts only from when it was written. See [taking a unit back](../taking-a-unit-back.md).

**Test.** `TestRestoreGivesAUnitTheSidesThatItHadOrLeavesItAlone` has copies of the same kind.

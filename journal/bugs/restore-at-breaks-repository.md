# A restore left a repository that git could not open

**Found** by a model testing 0.3.0, in real work between two devices.

**Symptom.** History had thinned out the branch of that time. The restore left the branch, and removed its newer objects.

**Cause.** Each file of a unit went back by itself.

**Fix.** A unit goes back whole or not at all. Where history lacks any of the state, it is named and left alone. That is a stopgap: it does not go to the nearest whole state. See [taking a unit back](../taking-a-unit-back.md).

**Test.** `TestRestoreGivesAUnitTheSidesThatItHadOrLeavesItAlone`, `TestRestoreLeavesAUnitAloneIfADeletedFileHasLeftHistory`.

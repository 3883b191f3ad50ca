# A restore deleted a side of a conflict that stood at that time

**Found** by a model testing 0.3.0, in the commands and the local API.

**Symptom.** The copy went on every device, with exit 0.

**Cause.** A unit's copy has its name only in the view. Both sides were filed under the plain name, and one was kept.

**Fix.** A name gets back every side that it had. See [taking a unit back](../taking-a-unit-back.md).

**Test.** `TestRestoreGivesAUnitTheSidesThatItHadOrLeavesItAlone`, `TestRestoreAndUndoMixNoUnits`.

# An undo left a unit's name with the side that the thief had chosen

**Found by** a model on real processes, and traced with `TestUnitsWithADepot`.

**Symptom.** A thief deleted a unit and renamed its conflict copy into its place. The undo listed the files of the first side under the name, and succeeded with that side as the copy.

**Cause.** The copy's directory has the same real name before and after, so the undo saw nothing to take back. But the rename had made it the later side.

**Fix.** A unit's directory goes back if its place among its rivals differs.

**Test.** `TestAnUndoGivesTheNameBackToTheSideThatAThiefDropped`.

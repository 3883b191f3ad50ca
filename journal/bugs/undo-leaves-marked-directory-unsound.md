# After a right undo, `verify` failed for good

**Found by** a model's random undos.

**Symptom.** A device moves something into a plain directory, and then marks that. After an undo the files are right, but every device calls the directory "not as its last writer had it".

**Cause.** The undo strikes only the move, and the file's edit leaves the unit with it. The change's sum took off only what the change names.

**Fix.** An undo that replaces a move from before the unit gives no sum. The next change adds the unit up afresh. A wrong sum that has been written stays.

**Test.** `TestAnUndoOfAMoveFromBeforeTheMarkerLeavesTheUnitSound`.

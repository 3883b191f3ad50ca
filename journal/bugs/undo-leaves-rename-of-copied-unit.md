# An undo left a thief's rename of a unit that had been in conflict

**Found by** a model, while trying [another fix](late-change-takes-a-restored-name.md) in a unit.

**Symptom.** A thief changed a bundle and renamed it, while its owner changed it too. The undo dropped the thief's side and succeeded, and the bundle kept the thief's name.

**Cause.** A conflict copies each side into a new directory, under the name that the unit has then. The rename is only in the past of the directory that has ended, which an undo spares.

**Fix.** An undo follows the renames of all the directories that a unit has been copied through, newest first, for as long as they are the device's, and moves each side back.

**Left.** If the thief renamed the unit both before and after it was copied, the undo goes back one name, and has to be run again. That is by reading.

**Test.** `TestUndoTakesBackTheRenameOfAUnitThatHasBeenCopiedSince`.

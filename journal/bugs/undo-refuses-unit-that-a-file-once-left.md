# An undo refused a unit that a file had once left

**Found by** a model testing the operator's tools, after the seal was added. Release 0.3.0 did not have it.

**Symptom.** A file was moved out of a directory, which later became a unit. Every undo and `restore --at` of that unit then said `beyond-history`, and a thief's changes stayed.

**Cause.** The file's first version counts among the unit's past by its parent. The check against the seal added up all that the file had at the cut, though it was elsewhere by then.

**Fix.** The sum has only what was under the unit's top at the cut.

**Test.** `TestUndoTakesBackAUnitThatAFileLeftWhileItWasPlain`.

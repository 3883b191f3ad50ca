# An undo set later work aside, for changes that had cancelled out

**Found by** `TestUndoTakesAUnitBackWhole`, at 2 of 750 seeds.

**Symptom.** A thief made a file in a unit and deleted it again. An undo found nothing to do. The owner worked on, and a second undo moved that work to a conflict copy.

**Cause.** Only a change by an undo says that the thief's have been dealt with, and this one had none to write. So the owner's work seemed to rest on the thief's.

**Fix.** A run of the thief's changes counts for nothing if another device went on from the same files as were there before it. That also covers a first undo that comes after the work.
The other way was to have the undo write an empty change. That would not cover the first undo, and would fork the unit from any work that was being done apart.

**Test.** `TestWorkAfterChangesThatCancelOutRestsOnNone`.

# An undo missed what a large put had deleted

**Found** by a model testing 0.3.0, in the commands and the local API.

**Symptom.** 300 photos stayed deleted, with exit 0.

**Cause.** The `put` made a new directory, and the undo skipped the ended one in silence.

**Fix.** The undo follows a unit's line through all its directories. The list of deleted files still does not. See [taking a unit back](../taking-a-unit-back.md).

**Test.** `TestUndoTakesAUnitBackWhole`.

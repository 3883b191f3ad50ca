# An undo corrupted a repository

**Found** by a model testing 0.3.0, in the commands and the local API.

**Symptom.** It deleted the lost laptop's objects, and left a branch that another device had moved on, with exit 0.

**Cause.** Each file was weighed alone.

**Fix.** A unit goes back to the state before the device's changes. If another device has built on them it stays, is listed as `built-on`, and the undo fails. That part is a stopgap. See [taking a unit back](../taking-a-unit-back.md).

**Test.** `TestUndoNamesAUnitThatAnotherDeviceHasBuiltOn`, `TestUndoDeletesNothingFromAUnitUnlessAllIsApproved`.

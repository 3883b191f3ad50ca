# `get` of a unit emptied its target

**Found by** a model testing the clients after the first fixes to 0.3.0, which has it too.

**Symptom.** `lockbox get Report.pages Documents/` moved everything in `Documents` to a conflict copy beside it.

**Cause.** Whatever was in the target passed for an old copy of the unit.

**Fix.** A target with entries must be a unit of the same kind, or have been got or put as this one. Any other is refused. Merging was not built: the target would then count as a copy, and the next `get` would empty it.

**Test.** `TestGetOfAUnitLeavesAnotherDirectoryAlone`.

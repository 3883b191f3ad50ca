# A held conflict copy merges with a unit that takes its name

**Found** by a model, in schedule 13000827 of `TestUnitsWithADepot`.

**Cause.** A held copy keeps its name. Another device gave that name for good to a later copy of the same side, by deleting their rival, and the two showed as one.

**Fix.** A unit that wants the name of a held copy is a conflict copy until the hold ends.

**Test.** `TestAHeldConflictCopyDoesNotMergeWithAUnitThatTakesItsName`.

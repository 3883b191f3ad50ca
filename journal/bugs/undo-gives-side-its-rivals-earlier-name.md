# An undo gives a side an earlier name of its rival

**Found** by a model, in schedule 14002529 of `TestUnitsWithADepot`. No release has it. A device settled a conflict, and an undo brought both sides back with their names swapped.

**Cause.** [The undo of a copied unit's rename](undo-leaves-rename-of-copied-unit.md) looked at the renames of the whole family, which includes the other side.

**Fix.** It leaves out those of directories that still stand by themselves.

**Test.** `TestAnUndoGivesNoSideAnEarlierNameOfItsRival` replays that schedule, and so may shift. A shorter scene did not show the fault.

The same undo also took back a rename from before an upgrade, which it had just listed as `beyond-history`. It leaves those alone again, as `TestAnUndoDeletesNothingThatFormat3MovedAcrossAUnitsEdge` requires.

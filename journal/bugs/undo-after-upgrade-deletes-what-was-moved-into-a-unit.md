# After an upgrade, an undo deleted what the thief had moved into or out of a unit

**Found** by a model that tested restore and undo on real devices.

**Symptom.** The move was made under 0.2.1. The undo exited 0, and the owner's files were then only in history.

**Cause.** Format 3 moved a file across a unit's edge with its id, and the upgrade copied the unit under new ones. The undo took the copy back, and nothing took back the other end of the move.

**Fix.** Only a stopgap. The undo changes neither the unit nor what was moved, names both, and fails. It also names a unit that was renamed then. `restore --at` takes the move back, after which the undo succeeds. A full fix has to follow files from the old directory into the copy, with others' later work on them.

**Test.** `TestAnUndoDeletesNothingThatFormat3MovedAcrossAUnitsEdge`. [A script](../../test/known/testdata/undo-after-upgrade-deletes-what-was-moved-into-a-unit.py) shows the refusal, and is expected to fail.

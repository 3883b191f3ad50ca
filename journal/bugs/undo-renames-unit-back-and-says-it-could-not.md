# An undo gave a unit its name back, and failed as if it had not

**Found by** a model that ran the tests of upgrades, soon after [the change that caused it](undo-leaves-rename-of-copied-unit.md). No release had it.

**Symptom.** A bundle was renamed under 0.2.1, and both devices were upgraded. The undo renamed it back, listed both names as `beyond-history`, and exited 1.

**Cause.** An upgrade copies a unit as a conflict does, so the new step that follows renames through copies found this one too. The [older step](undo-after-upgrade-deletes-what-was-moved-into-a-unit.md) had already reported that it would be left alone.

**Fix.** What an undo reports as left, it leaves: the new step passes over those units. `restore --at` still takes the rename back.
Dropping the report instead would have been wrong for a unit whose mode was changed too, or that also had a file moved across its edge.

**Test.** `TestAnUndoDeletesNothingThatFormat3MovedAcrossAUnitsEdge/the_unit_itself`, which needs `-format3`. That is why the change's own runs had skipped it.

# A file that was deleted unread came back inside its unit

**Found by** a model that tested the fixes to 0.3.0.

**Symptom.** When the name was used again in a bundle or a marked directory, the old file came back there as a conflict copy. No program had left the unit in that state (K5).

**Cause.** Only the files that a unit's program owns were exempt, and those kinds have none.

**Fix.** The copy goes beside the unit, as a crashed draft does, under a name that spells its path. To drop it would have brought back [the loss](directory-swapped-in-drops-unseen-edit.md) for every marked project.

**Left.** A stale save that overwrites a unit's file, or moves it to a backup, still leaves its copy in the unit, as in 0.3.0.

**Test.** `TestAUnitsFileThatWasDeletedUnreadComesBackBesideIt`.

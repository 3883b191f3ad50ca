# A unit's copy revived a lost save

**Found** by a model testing 0.3.0.

**How it showed.** A device lost the content of a file that it had added to a unit, before that synced. After a conflict there, or a `join`, every device listed the file, none could read it, and `sync` failed on all.

**Cause.** Such a file stays listed on its own device until it is given up, and is listed again in the folder that a `join` reads. A copy of the unit took it along, and a copy's versions pass for synced.

**Fix.** A side is not copied while it shows an unsynced save of this device that no member holds. Once that is given up, the rest is a copy that takes no name. A `join` leaves out such a save, and takes the file's last whole version if it has one.

**Tests.** `TestAConflictRevivesNoLostSave` and `TestJoiningAgainRevivesNoLostSaveOfAUnit`, in `internal/replica`.

# `restore DIR` missed what a large `put` had deleted from a unit

**Found by** a model reading the fix of [the same gap in an undo](undo-misses-what-put-deleted-from-unit.md).

**Symptom.** A `put` deleted 300 files from a bundle. `restore` of the directory around it brought back an older deletion instead, and exited 0.

**Cause.** Such a `put` writes a new directory and ends the old one, so the files have no deletion, and an undeletion skips ended directories.

**Fix.** It reads the old directory's last state. What that had under names which no later directory of the unit has had is one deletion, dated as the `put`, and comes back into today's directory.
A file of the unit's program never comes back that way, since the `put` may have been of a `git gc`. It is named, and the command fails, until the unit is next changed.

**Cost.** If such a `put` is in history, `restore DIR` reads every version once more, and the unit's files once for each `put`.

**Left.** A directory that the `put` left out as a whole comes back with its parent, but `restore` of its own path says that history has nothing.

**Test.** `TestRestoreBringsBackWhatALargePutLeftOutOfAUnit`.

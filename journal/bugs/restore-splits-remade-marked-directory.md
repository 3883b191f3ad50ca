# `restore DIR` split a marked directory that had been made again

**Found by** a model, on real processes, while testing the fix of [new-unit-deleted-around-changed-repository](new-unit-deleted-around-changed-repository.md). No release had it.

**Symptom.** After `rm -r D` of a marked unit, `restore D/f` and then `restore D` gave a `D` without `f`, and a conflict copy with only `f`. After `mkdir D`, the restore moved all new work there into a conflict copy. Nobody had worked apart, and the command succeeded.

**Cause.** That fix gives a new id to a directory that is made where a marked unit was deleted. The restore left out the names that the new directory had, and put the rest back into the old one. A plain directory does not merge with a unit of its name.

**Fix.** The restore puts the files into the directory that has the name, with new subdirectories, in one change. The old unit stays deleted, and the marker makes a unit of the new directory. A nested unit whose name has been taken is left out, and counted as that.
The files get new ids. With their old ones, as in the first attempt, each showed as a conflict copy inside the side of a device that had edited it apart.
Listing the new directory as merged with the old unit was weighed and not tried: it would have left two directories under one name for good.

**Test.** `TestARestoreFillsTheDirectoryThatWasMadeWhereAUnitWasDeleted`.

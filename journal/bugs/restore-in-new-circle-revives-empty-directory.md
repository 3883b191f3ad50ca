# In a new circle, `restore --at` brought back a deleted directory, empty

**Found by** a model's random restores, as an empty bundle. It was first taken for a regression.

**Symptom.** A directory is renamed, a new circle is founded, and the directory is deleted. A restore to a time after that made it again, empty, and exited 0. A file that had been edited and deleted in that way was named as `beyond-history`.

**Cause.** A new circle takes over each past version without the link to what replaced it. So the version with the old name seemed to lead into a gap in history, and a directory that may have stood is kept.

**Fix.** Such a version shows a gap only if history has no later one from before the moment. If it has, that one tells what became of the directory.

**Test.** `TestRestoreInANewCircleBringsBackNothingThatWasRenamedAndThenDeleted`.

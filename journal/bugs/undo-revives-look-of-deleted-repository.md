# An undo brings back the index of a deleted repository

**Found** by a model, in schedule 8300809 of `TestUnitsWithADepot`. Two devices deleted a repository apart, one after a look. A new one was made there, and undone.

**Cause.** The state before was read from history. The look was on its line, and nothing on that line had replaced it.

**Fix.** A state whose seal says that it is deleted has nothing.

**Test.** `TestAnUndoOfANewRepositoryBringsBackNoLookOfTheOld`.

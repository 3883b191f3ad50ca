# An index from a look that had lost came back as a conflict copy

**Found by** a model, with `TestUnitsWithADepot`.

**Symptom.** After `git status` on one device and a commit or a new repository on another, `.git` later had `index (conflict from …)`: when the index was deleted, in a conflict, or after a restore.

**Cause.** Only the listing of a name left such looks out. A deletion did not take them, and a copy wrote them again with no mark of a look.

**Fix.** They go with the version that has the name, and copies and past states leave them out by the same rule.
So does an undo of a later look. And a look whose content is damaged is not written again with the next change, where it waited out of sight and came back as a rival.

**Test.** `TestAnUndoOfALookBringsBackNoneThatHadLost`, `TestADamagedLookIsNoRivalOfTheNextIndex`, `TestALookThatHasLostGoesWithTheIndex` and `TestALookAtADeletedRepositoryStaysOutOfTheNextOne`.

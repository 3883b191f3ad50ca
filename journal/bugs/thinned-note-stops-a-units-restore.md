# A thinned note stopped a unit's restore

**Symptom.** Seen by a model testing the fix that takes a unit back whole. After an undo in a repository and 40 commits, `restore --at` a time between them said `beyond-history`, in 5 runs of 5. Release 0.3.0 restored it.

**Cause.** A stub was known for a note only by what it had replaced. The note that closes a bulk change with deletions replaces nothing, so once thinned it passed for a lost file.

**Fix.** The stub of a note keeps the note's name in the index.

**Test.** `TestAUnitThatWasRestoredCanGoBackThereAfterManyDeletions`.

**Left.** By reading: that note also had the state's seal, so the unit is refused again once a checkpoint has forgotten the stub.

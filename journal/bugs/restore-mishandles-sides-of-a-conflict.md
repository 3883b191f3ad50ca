# A restore swapped the sides of a conflict, or called it busy

**Found by** a model, with `TestUnitsWithADepot`.

**Symptom.** With sides from one instant, a restore to the present gave another side the name. A restore that had to remove a bundle and its copy removed the copy, and failed with `busy`.

**Cause.** The restore broke ties in another way than the listing. And it met the copy first, by the order of names, so its own deletion counted as a change meanwhile.

**Fix.** Both break ties by id. A copy is dealt with along with the side that has the name.

**Test.** `TestARestoreKeepsTheOrderOfSidesFromOneInstant` and `TestARestoreRemovesAConflictThatHasMoved`. The first also passes without the fix, so the tie is a reading of the one schedule that failed.

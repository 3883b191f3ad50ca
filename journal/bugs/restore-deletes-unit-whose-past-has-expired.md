# A restore deleted a unit whose old directory had left history

**Found by** a model, with `TestUnitsWithADepot`.

**Symptom.** With thin history, `restore --at` to a time before a conflict removed the whole repository, and reported no obstacle.

**Cause.** A conflict copies a unit to a new directory. Once history had nothing of the old one, the copy seemed to have been made from nothing after that time.

**Fix.** A copy is deleted only if history shows that its family began later, or shows the state that it came from. Otherwise the unit is left alone as `beyond-history`.

**Test.** `TestARestoreDeletesNoUnitWhoseOldDirectoryHasLeftHistory`.

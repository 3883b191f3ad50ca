# Keeping a unit's conflict copy brought the other side's files into it

**Found by** a model testing the fixes to units that followed 0.3.0.

**Symptom.** After `rm -r book; mv book\ * book` on the mount, the side that was kept had the other's files as conflict copies. No device had had that state, and conflicts were still listed.
It looked like a race, since it depends on which device has copied the deleted side.

**Cause.** The [fix for a directory that is swapped in](directory-swapped-in-drops-unseen-edit.md) took this for a stale save.

**Fix.** Moving a unit's conflict copy ends the debts at its paths. The deleted side stays in history, as after `lockbox rm`.

**Test.** `TestTheSideOfAUnitThatIsKeptGetsNothingOfTheOther`.

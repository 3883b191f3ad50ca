# An undo took earlier work with no stamp for later work

**Found by** `TestUnitsWithADepot` (21002594).

**Symptom.** One device marked a directory while another saved in it, which made two sides. A thief then changed the second. An undo took back only the last of those changes, and called the unit `built-on`.

**Cause.** A change with no stamp is ordered after the latest stamp that its directory had by then. That was the other side's, whose number was higher than that of the thief's first change in the copy.

**Fix.** Such work comes no later than the last stamped change that went from its directory into the side.

**Test.** `TestAnUndoTakesBackASideThatWasPlainWhenItParted`.

# An undo brought back a repository that another device had deleted

**Found by** `TestUnitsWithADepot`, at seeds 8300049 and 13003299.

**Symptom.** An undo of one device's deletion failed, as `not-here`. A second device then made a repository there, and an undo of that device brought the first repository back.

**Cause.** An undo also takes back what earlier undos were meant for, since those may have left it for the sake of the later changes. That cannot be why, if the later changes had not been made yet.

**Fix.** Only undos from after the given time count. An evicted device's own undo still goes on by itself, and says so.

**Test.** `TestAnUndoTakesBackNothingThatAnotherHadLeftBeforeItsTime`.

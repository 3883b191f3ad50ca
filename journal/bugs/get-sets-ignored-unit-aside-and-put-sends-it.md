# `get` moved an ignored unit out of its rule

**Found by** a model testing the clients after the first fixes to 0.3.0, which has it too.

**Symptom.** A rule kept `.git` on one device. `get` set a changed local one aside, and the next `put` sent that.

**Cause.** No rule covered the new name.

**Fix.** The stream says which items are ignored. If a unit has one, it is set aside under a name that any rules cover.

**Left.** A local file that was never put, and that only a rule with the unit's name in it covers, is uncovered by the move. `export` does not mark the name.

**Test.** `TestAnIgnoredUnitThatGetSetsAsideStaysIgnored`.

# A restore deleted a repository's conflict copy once a directory above was a unit

**Found** by a model that tested restore and undo on real devices.

**Symptom.** `restore --at` exited 0, and deleted a side that was there at that time. An undo of any change to the outer unit did the same.

**Cause.** A unit goes back by names. The sides of one inside it have one name in their versions, and only one of them was kept.

**Fix.** Inside a unit, each side of the past gets the name that it showed under (`nameCopies`). One that has to be made again has that name for its own.

**Test.** `TestGoingBackKeepsTheSidesOfAUnitInsideAnother`.

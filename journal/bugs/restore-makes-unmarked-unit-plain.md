# A restore made a unit plain

Found by a model, in seed 14009808 of `TestUnitsWithADepot`. A unit had lost its marker, was moved, and was put back by `restore --at`. Work apart in it then merged file by file.

**Cause.** The restore makes a new directory, and only a name or markers made that a unit.

**Fix.** It is one if the side that it repeats is, as for a move into the trash.

**Test.** `TestAUnitThatHasLostItsMarkerIsRestoredAsOne`.

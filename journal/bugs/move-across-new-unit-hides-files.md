# A move across the edge of a new unit hid files

**Found by** a model testing 0.3.0. Its area was mount.

**Symptom.** Two devices differed until a restart, while both said that all was synced.

**Cause.** When a unit is copied, the ids of its directories lead to the copy's, for programs that still use them. One that had since been moved out of the old unit was forwarded too, so it was listed with the copy's files.
The first guess was a parked version. That was a second fault, and mending it alone changed nothing here.

**Fix.** An id is forwarded only while its directory is in the old unit.

**Test.** `TestWorkApartLeavesWholeSides`, "a directory moved out of a new unit", `TestAMoveIntoANewUnitHidesNothing` and `TestMarkersAndMovesAmongPartitions`.

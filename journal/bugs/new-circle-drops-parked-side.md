# A new circle left out a unit's parked side

**Symptom.** After `init --new-circle`, a unit lacked its latest saves, in 1 of 8,000 [random histories of nested units](new-circle-drops-unit-around-deleted-unit.md). A side of a conflict that had yet to be copied was always left out.

**Cause.** A new circle carried the view and its history. What is parked is in neither.

**Fix.** Each parked side is rebuilt and put beside its unit, as a conflict copy, or as [an incomplete one](../incomplete-units.md). A device that joins again does the same for sides that the circle has never had.
Why that one history stays parked is still not traced, but its saves are now kept.

**Test.** `TestANewCircleHasTheSideThatWasParked`.

# A second put deleted a file that had been moved into a unit

**Found** by a model testing 0.3.0, in the commands and the local API.

**Symptom.** Both puts were of an untouched copy.

**Cause.** The first followed the file into the unit, and noted it as one of the local unit's.

**Fix.** An item that follows a rename is no part of a unit at its source. A note that 0.3.0 has already made stays wrong until the next `get`.

**Test.** `TestPutOfAnUntouchedUnitChangesNothing`.

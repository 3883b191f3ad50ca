# A moved copy of a unit lost its new directory

**Symptom.** Found by a model testing [the fix for deletions in moved copies](moved-unit-drops-its-deletion.md). A bundle was got, moved, and given an empty directory. `put` exited 0, and called it untouched. Release 0.3.0 saved it.

**Cause.** Directories were not compared.

**Fix.** An empty directory that the folder lacks, and that this device has never seen, counts as an edit, and both sides are kept.

**Test.** `TestPutOfAMovedUnitKeepsItsNewDirectory`.

**Left.** By reading: one that is made again under a name which this device has seen passes for the old one.

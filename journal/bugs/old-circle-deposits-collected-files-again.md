# An old circle deposited the same saves at every turn

**Found by** a model testing 0.3.0, under stress.

**Symptom.** No save was called synced, and the depot held 1, 2, 3 and 4 MB.

**Cause.** A note of over 128 KiB, about 2,200 chains, was cut down to the chains that the depot had just carried, which was often none. The collector's second run replaced the note that told of its copy.

**Fix.** A long report travels whole, as [a sketch](../sketched-notes.md).

**Test.** `TestAnOldCircleNoticesARestoredDisk`, `TestALargeReportReplacesAllThatWasSaidBefore`, `TestASketchOfTenThousandStartsGivesTheWholeReport`.

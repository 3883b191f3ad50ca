# A new device in an old circle stayed catching up

**Found by** a model testing 0.3.0, under stress.

**Symptom.** It had every file from the depot, and refused all listings.

**Cause.** A note of over 128 KiB, about 2,200 chains, was cut down to the chains that the depot had just carried, which was often none. Its questions and answers were dropped too.

**Fix.** A long report travels whole, as [a sketch](../sketched-notes.md).

**Test.** `TestAnOldCircleNoticesARestoredDisk`, `TestALargeReportReplacesAllThatWasSaidBefore`, `TestASketchOfTenThousandStartsGivesTheWholeReport`.

# An old circle did not notice a restored disk

**Found by** a model testing 0.3.0, under stress.

**Symptom.** Turn after turn the laptop counted a copy that the desktop had lost.

**Cause.** A note of over 128 KiB, about 2,200 chains, was cut down to the chains that the depot had just carried, which was often none. It cleared nothing.

**Fix.** A long report travels whole, as [a sketch](../sketched-notes.md).

**Test.** `TestAnOldCircleNoticesARestoredDisk`, `TestALargeReportReplacesAllThatWasSaidBefore`, `TestASketchOfTenThousandStartsGivesTheWholeReport`.

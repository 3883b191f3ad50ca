# Put and get gave wrong times

**Symptom.** Found by the tester of commands. A link got the present time, and a date after 2262 became one in 1702.

**Cause.** No time was set on a link, and nanoseconds overflowed.

**Fix.** A link gets its time, and an item with a time out of range is named and left out.

**Test.** `TestTarStreamMayHaveAGlobalHeaderAndADirectoryLast`. `TestPutOfAnUntouchedCopyChangesNothing` covers the link.

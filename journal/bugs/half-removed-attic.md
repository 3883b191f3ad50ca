# An old index that was half removed brought back deleted files

**Symptom.** Found by reading, and confirmed by a test. A rejoined device was killed while it deleted the index of its earlier tenure. The next run brought back a file that
had been deleted. And a device with two such indexes stopped with "the disk failed" if the disk filled up between them.

**Cause.** The next run took the segments that were left for the whole index. After a rewrite, a version can lie in a later segment than the one that replaced it.
In the second case, the retry began again with the index that was already gone.

**What let it in.** The tests' old indexes had one segment, and no device had two of them on a full disk.

**Fix and tests.** An empty `removing.tmp` is made before the first segment goes and removed after the last, and nothing is read from an index that has it
(`TestHalfRemovedAtticBringsNothingBack`). Each index is crossed off as it goes (`TestDiskThatFillsBetweenTwoAtticsOnlyDelaysTheSecond`).

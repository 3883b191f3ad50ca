# A kill cost a pinned file its earlier version

**Found by** the tester of disks.

**Symptom.** The new version had begun to come, and after the restart the file could not be read.

**Cause.** The pins were read after the replay, which so took no file for pinned.

**Fix.** A cache reads them before it, too.

**Test.** `TestPinnedFileKeepsItsEarlierVersionOverAKill`, also with a rebuilt index.

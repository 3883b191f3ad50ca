# A program that keeps a full disk full can stop the rewrap

**Found by** the tester of the core. **Open, in part.**

**Symptom.** Another program tried to write every 5 ms, and took the reserve during a rewrap. The rewrap stopped. At the next eviction the device could not write its log, exited, and could not start.

**Cause.** The reserve is cut, and then the new segment is written. The old segment's room came back after the reserve had tried to take it. The room was given up in doubling steps, each with a write that failed, and a failing rewrap went on until nothing was left.

**Fixed.** A rewrap never spends the log's part, so the device takes the next eviction and keeps running. It gives up a segment's size in one step, and takes that back as soon as the old segment has gone. The script failed 7 runs of 7 before, and 2 of 7 after.

**Left.** Room is still free for a moment on its way from the reserve to a segment and back, and an eager writer can take it. The rewrap then waits for room. Handing the blocks over by renames does not close that: segments differ in size, and what is cut off a spare file is free too. Only rewriting a segment in place would, with the reserve as its journal. That needs a recovery step in every reader of segments, and a mistake in it would lose the index, so it was not done.

**Tests.** `TestRewrapThatLosesItsRoomLeavesTheLogs`, `TestRewrapTakesBackTheOldSegmentsRoom`. What is left is `test/known/testdata/busy-full-disk-stops-rewrap.py`.

**Closed** by [the root record](../root-record.md). Go tests have replaced the script.

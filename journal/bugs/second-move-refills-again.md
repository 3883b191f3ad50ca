# A second move had a directory refilled again

Found by the simulator, in seed 9300027174 at 47f38124.

**Symptom.** One device deleted a file, and later its directory, while another moved that directory and so refilled it. A third device then moved it again. At the deleter's next start the file was back. The first mover deleted it again once it was in reach, unless it had lost that history.

**Cause.** `contestOf` takes the latest move among those to which a deletion has lost. The second move shares an ancestor with what was deleted, and so counted. The first mover's refill then passed for that of a lesser witness, which a deleter makes good. A deleter cannot tell its earlier deletions from a part of `rm -r`.

**Fix.** If another device's move descends from a refill that followed an earlier move, and has outlived no later deletion, the contest stays with the earlier move. So the second move changes nothing.

**Test.** `TestASecondMoveOfARefilledDirectoryBringsNothingBack`. The seed has shifted since, and passes at its commit with the fix.

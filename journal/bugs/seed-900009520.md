# Later saves never showed on the peer

**Found by** the simulator: seed 900009520 on 52a241d. The reviewer of the checks traced it.

**Symptom.** The folders differed for good.

**Cause.** A device linked an unsynced file, lost its content, and saved the file again. It would not waive the link while the file had a pending edit, whose fate the link might share. But that edit followed the link, by way of a directory.

**Fix.** An edit that waits for the move decides nothing about it. The first patch walked back from each edit, with a bound. Walking forward from the move takes one walk, and no bound.

**Test.** `TestLostRenameIsWaivedThoughALaterEditOfItsFileFollowsIt`. Its first form passed without the fix: it saved under the new name, which had gone with the lost rename, and so made another file. The seed passes on its commit with the fix.

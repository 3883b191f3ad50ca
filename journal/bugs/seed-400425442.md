# A waiting save lost its directory

**Found by** the simulator: seed 400425442 on cc9483f.

**Symptom.** An erased device no longer knew where its own synced append belonged, and so could not doubt that path.

**Cause.** The append waited for its content. The device deleted the directory meanwhile, and history expired. The tree drops a deleted directory of which history has nothing left, and did not count waiting versions. Had the content come, the file would have had no directory until a member wrote that again.

**Fix.** A directory stays while a waiting version has a name in it.

**Cost.** One pass over the waiting versions, and only when some directory is about to be dropped.

**Test.** `TestWaitingEditKeepsItsDeletedDirectoryPastHistory`. The seed passes on its commit with the fix.

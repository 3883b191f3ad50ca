# A deleted repository was recovered with only its changed files

Found by a model testing the fixes to 0.3.0, which has it too. A laptop deposited a commit and was evicted. The desk deleted its older state file by file, restarted, and ran `recover`. The repository came back without `HEAD`.

**Cause.** `rebuild` reaches deleted files by way of the notes that deleted them, each of which replaces the one before. After the restart only the latest ten or so had bodies, and the walk stopped at the first stub.
The files were still in history. Two earlier guesses were wrong: a struck basis, and a checkpoint.

**Fix.** If the walk was cut short and misses the seal's sum, history fills in the unit's files that the side itself did not replace, those that went last first, until the sum matches (`fillFromHistory`). Without a match nothing is added.

**Cost.** One pass over history for such a side. It was not measured.

**Left.** A side whose seal has no sum is rebuilt as before. So is one that would need an index from history, since the sum covers only its name.
A first version took that too, and in seed 16000106 of `TestUnitsWithADepot` gave a side an earlier index.

**Test.** `TestALostDevicesSideOfADeletedUnitIsRebuiltAfterARestart`.

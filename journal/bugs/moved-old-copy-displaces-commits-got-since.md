# A moved, untouched copy displaced later work

**Found** by a model testing the real programs.

**Symptom.** A copy of a repository was moved, and newer commits were got elsewhere. A `put` of the moved one made those the conflict copy. Of two moved copies of plain files, a `put` of the untouched one reverted the other's edit.

**Cause.** A moved copy has no notes of its own, and the device's were of the other copy. So files that it had never had passed for its deletions. Plain files passed for local files that take turns at one path.

**Fix.** If a unit has a file that is older than the device's note on it, the files that are newer than all of its own are not its deletions. A plain file with the bytes and time of an earlier version takes no turn at a path that has been got.

**Test.** `TestPutOfAMovedOldUnitKeepsWhatWasGotSince`, `TestPutOfAMovedUntouchedCopyKeepsAnothersEdit`.

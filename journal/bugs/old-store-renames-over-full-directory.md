# A device that was catching up renamed over a directory that was not empty

**Found by** the tester of the fixes to homes and stores. 0.2.0 has it too, and b59d1cee missed it.

**Symptom.** With an old store, `rmdir d` was refused, but renaming a directory onto `d` succeeded though it had a synced file. The two merged later.

**Cause.** `layer.rename` did not ask `DoubtAt` about a directory that it replaced.

**Fix.** It asks, as a removal does, once the rename has passed its other checks.

**Cost.** While the device doubts what a directory holds, a rename onto it fails even if it is empty.

**Test.** `TestOldStoreRenamesNothingOverADirectoryThatSeemsEmpty`.

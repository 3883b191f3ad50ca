# A full disk's advice would have lost the ignored files

**Found by** the tester of upgrades, by reading.

**Symptom.** If the ignored files could not be given new keys, the error said to move `ignored/` out of the home. The next start would have erased the only key to it.

**Cause.** One message served every failure to open them.

**Fix.** That failure has its own, which says to free some space.

**Test.** `TestFullDiskGivesNoAdviceThatLosesTheIgnoredFiles`.

# A purge said "not found" while catching up

**Symptom.** Found by the tester of commands. No other call that takes a path did.

**Cause.** `History.Purge` did not pass its error through the device's doubts.

**Fix.** It does.

**Test.** `TestCatchingUpDeviceNeitherPutsAnOldCopyNorDeniesAPath`.

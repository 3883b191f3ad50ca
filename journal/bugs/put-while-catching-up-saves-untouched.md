# Put saved untouched files while catching up

**Symptom.** Found by the tester of commands. Stale bytes took their names back, and a deleted file returned.

**Cause.** `catching-up` was taken for "not deleted".

**Fix.** An untouched file whose fate the device cannot tell is left, and the command fails with that reason. Edited ones are
saved.

**Test.** `TestCatchingUpDeviceNeitherPutsAnOldCopyNorDeniesAPath`.

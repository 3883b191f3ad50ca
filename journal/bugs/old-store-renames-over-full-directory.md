# A device that is catching up renames over a directory that is not empty (open)

**Found by** the tester of the fixes to homes and stores. 0.2.0 has it too, and b59d1cee missed it.

**Symptom.** With an old store, `rmdir d` is refused, but renaming a directory onto `d` succeeds though it has a synced file. The two merge later.

**Cause,** read from the code and not confirmed. `layer.rename` does not ask `DoubtAt` about a directory that it replaces.

**Fix.** None has been tried: it was found too late for one to be tested.

**Test.** `test/known/testdata/old-store-renames-over-full-directory.py`, expected to fail.

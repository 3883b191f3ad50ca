# The first cp of a file that has not arrived fails (open)

**Found by** the tester of the fixes to homes and stores. 0.2.0 has it too.

**Symptom.** A mount is listed while new versions are being fetched, and their holders go off. `cp` then says "replaced while being copied", once for each file.

**Cause,** read from the code and not confirmed. Nothing invalidates the kernel's entry when a stand-in begins to apply, so `stat` and `open` find different inodes.

**Fix.** None has been tried: it was found too late for one to be tested.

**Test.** `test/known/testdata/cp-skips-earlier-version.py`, expected to fail.

# Deleting another device's live log succeeds and does nothing (open)

**Found by** the tester of the fixes to the mount. It came with 9d215808, which stays, since without it a reader could delete commits.

**Symptom.** Each `unlink` returns 0, the log stays on all devices, and `rmdir` gives `ENOTEMPTY`.

**Cause,** read from the code and not confirmed. `seen.onlyReads` cannot tell SQLite's deletion at close from the program's own. SQLite closes the log first, and this program has it open.

**Fix.** None has been tried: it was found too late for one to be tested.

**Test.** `test/known/testdata/unlink-of-log-is-not-done.py`, expected to fail.

# Deleting another device's live log succeeded and did nothing

**Found by** the tester of the fixes to the mount. It came with 9d215808, which stays, since without it a reader could delete commits.

**Symptom.** Each `unlink` returns 0, the log stays on all devices, and `rmdir` gives `ENOTEMPTY`.

**Cause.** `seen.onlyReads` could not tell SQLite's deletion at close from the program's own.

**Fix.** SQLite closes the log before it deletes it. So a program that still has the log open gets its deletion.
Its `close` is what counts, since the release of a handle can come after the `unlink`.

**Test.** `TestProgramDeletesAnotherDevicesLogThatItHasOpen`.

**Left.** The deletion is still left undone for a minute if the program has the database open and not its log.

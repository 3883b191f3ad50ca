# A rejoined device did not count the files that it had yet to bring back

**Symptom.** Found by reading, and confirmed by tests. Between catching up and bringing back the files of its earlier tenure, a device called everything synced,
would have left the circle with the only copies, and said that those files were missing. Its status said `catching-up` all the while.

**Cause.** Waits and reads looked at the phase and at the new index. The old index is neither.

**What let it in.** The tests have few files, and retry their reads. The gap grows with the folder, and on a full disk it does not end.

**Fix and tests.** `sync` and `leave` wait until the old index is gone, and then count what came from it (`TestFilesOfAnEarlierTenureAreNotSyncedUntilBroughtBack`).
Reads wait for the first attempt only, so that a full disk can still be listed and cleared (`TestReturningDeviceDeniesNoFileThatItHasYetToBringBack`).

# `git checkout` stopped the syncing of a file that a rule matched

**Found by** the tester of the mount.

**Symptom.** A synced file that a later rule matched was deleted on the other devices when git saved another version.

**Cause.** git deletes the file and makes it again, and the rules judged the new one.

**Fix.** If git or an archiver makes a name that the same process has just deleted a synced file from, the new one is synced. It is not so for every program: deleting a
placeholder and writing a secret looks the same, and a file can be sent later but never taken back.

**Test.** `TestSyncedFileThatARuleMatchesStaysSyncedThroughASave`.

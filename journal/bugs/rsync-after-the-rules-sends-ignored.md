# rsync sent a file that the rules already covered

**Found by** the tester of the mount.

**Symptom.** With the rules in place, `rsync -a` sent `.env`, and it stayed a synced file.

**Cause.** rsync writes `.env.XXXXXX` and renames it. No rule matched that name, and a synced file stays synced under any.

**Fix.** rsync's new files are in [the hold](copied-project-sends-secrets.md), and are judged by their last names. A `sync` leaves the one that is being written. The temporary file for a
synced file is not held, so an update costs what it did.

Judging the temporary name by its pattern alone was the first idea. But `.env.sample` has the same shape, and would have been ignored under a rule for `env` or `.env`.

**Test.** `TestProgramsSendNoWorkingCopyOfAnIgnoredFile` and `TestSyncedFileThatARuleMatchesStaysSyncedThroughASave`.

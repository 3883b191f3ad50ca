# vim's swap file for a new ignored file was sent

**Found by** the tester of the mount.

**Symptom.** `vim .env`, where there was none yet, sent the secret in `.env.swp`.

**Cause.** A working copy was ignored only if its original was there and ignored. Undo files, lock files and `.env.tmp` were not known at all.

**Fix.** A working copy follows its original if that is there or has just been, and otherwise the rules for the original's name. That holds for commands and imports as
well as programs, and `unignore` and `status` count such a name as covered. The cost: `cp .env .env.bak` no longer makes a synced file.

**Test.** `TestProgramsSendNoWorkingCopyOfAnIgnoredFile` and `TestWorkingCopiesAndLogsStandForTheirFiles`.

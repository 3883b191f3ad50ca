# vim's second choice of a backup name was sent

**Found by** the tester of the mount.

**Symptom.** With a `.env~` in the way, vim set `.env` aside as `.enz~`, and another device could restore that.

**Cause.** Only a rename that added to a name counted as setting aside. Any other was taken for the wish to send the file.

**Fix.** `ignore.IsBackup` takes any rename that gives a name the ending `~` or `.tmp`, in any directory, as with vim's `backupdir`. With `backupcopy=yes` vim makes the
backup as a new file, so a name that differs from an ignored file's backup only in its last letter stands for that file too.

`folder.IsBackupOf` stays apart. It decides which file keeps a history, where a wide guess is harmless. It takes `.env.example` for a backup, which here
[sends a secret](new-secret-at-vacated-name-is-sent.md).

**Test.** `TestProgramsSendNoWorkingCopyOfAnIgnoredFile`. `TestEditorsNames` had wanted a move to `~` in another directory to send the file, and now wants it not to.

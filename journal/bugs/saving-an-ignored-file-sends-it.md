# Saving an ignored file sent its temporary file

**Found by** a model testing the mount and the folder's rules in 0.3.0.

**Symptom.** GIO and `git config -f` write a new file and rename it over `.env`. `lockbox restore` on another device brought the secret out.

**Cause.** The temporary file was sent as soon as it was closed or synced. Only some programs' temporary names were known.

**Fix.** A new file that a rename could make an ignored one waits at the gate out until it is renamed (`young/temporaries.go`). If it has become ignored, its versions never leave. Neither its name nor its program's is looked at. The wait for a suspect file was not used, since that lasts ten seconds and would hold up an editor's other saves.

**Left.** A file that is renamed later than that, or never, is a copy, and is sent.

**Cost.** In a folder that has had rules, such a file leaves up to 0.7 s later if it keeps its name, and so do its program's later changes. One from `O_EXCL` that stays open waits until it has not grown for ten seconds, or five minutes at most. Edits in place do not wait, and a save by rename only until the rename.

**Test.** `TestTemporaryFileOfAnIgnoredOneIsNotSent`, `TestHowLongAFileInAUsedDirectoryWaits`, `TestRenameEndsTheWait`, `TestProgramThatKeepsMakingFilesHasThemSent`.

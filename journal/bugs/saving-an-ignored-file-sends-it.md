# Saving an ignored file sent its temporary file

**Found by** a model testing the mount and the folder's rules in 0.3.0.

**Symptom.** GIO and `git config -f` write a new file and rename it over `.env`. `lockbox restore` on another device brought the secret out.

**Cause.** The temporary file was sent as soon as it was closed or synced. Only some programs' temporary names were known.

**Fix.** A new file that a rename could make an ignored one waits at the gate out until it is renamed (`young/temporaries.go`). If it has become ignored, its versions never leave. Neither its name nor its program's is looked at. The wait for a suspect file was not used, since that lasts ten seconds and would hold up an editor's other saves.

**Left.** A file that is renamed later than that, or never, is a copy, and is sent.

**Cost.** In a folder that has had rules, such a file leaves up to 0.7 s later if it keeps its name, and so do its program's later changes. One from `O_EXCL` that stays open waits until it has not grown for ten seconds, or five minutes at most. Edits in place do not wait, and a save by rename only until the rename.

These are the medians, in ms, from the end of a save until another device has it: on loopback, on a busy machine, nine saves each, and three for the last row.

| Save | 0.3.0 | Now |
|---|---|---|
| Any, in a folder with no rules | 1 to 2 | 1 to 6 |
| With rules: in place, or a SQLite commit | 1 to 2 | 1 to 2 |
| By rename | 2 | 7 |
| A plain new file, with no ignored one beside it | 2 | 2 |
| A new file beside an ignored one, by a script's command that ends | 2 | 290 |
| The same by a program that runs on, or with `O_EXCL` anywhere | 1 to 2 | 717 to 745 |
| In place, by a program that has just made and synced an `O_EXCL` file and keeps it open | 2 to 6 | 10,020 |

**Test.** `TestTemporaryFileOfAnIgnoredOneIsNotSent`, `TestHowLongAFileInAUsedDirectoryWaits`, `TestRenameEndsTheWait`, `TestProgramThatKeepsMakingFilesHasThemSent`.

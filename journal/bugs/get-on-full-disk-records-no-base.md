# A `get` on a full disk left no note

**Found** by a model testing the real programs.

**Symptom.** After a restart, a `put` of the untouched copy took the name from a later edit.

**Cause.** The note waited in memory for the next one, and a file with no note was not compared with history.

**Fix.** Notes are written again every five seconds until that succeeds. A file with the bytes and time of an earlier version counts as untouched even with no note, so it needs `--replace`.

**Test.** `TestPutOfAnUntouchedCopyNeedsNoNote`, `TestNotesAreWrittenOnceThereIsRoom`.

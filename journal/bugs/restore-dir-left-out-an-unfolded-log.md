# `restore DIR` left out a log that had never been folded

**Found** by a model that tested [the fix for folded logs](restore-dir-stuck-on-folded-log.md). It was in no release.

**Symptom.** After `rm report enc.db-wal`, `restore DIR` exited 0 with only the report. An encrypted database's log is not folded, and can have commits that are nowhere else.
A text called `travel-journal` was left out too, beside a `travel` of 1,024 bytes, and an older deletion came back in its place.

**Cause.** That fix went only by the log's name and the database's size.

**Fix.** A log is passed over only if the operation that deleted it also saved the database, or if it has been restored and has gone again.
So an empty log, whose fold saves nothing, costs one more run. A file with such a name that the user deletes again after a restore has to be named.

**Test.** `TestRestoreBringsBackALogThatWasNotFolded`.

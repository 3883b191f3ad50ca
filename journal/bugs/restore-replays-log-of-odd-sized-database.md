# `restore` brought back the folded log of a database of an odd size

**Found by** the tester of the last fixes for SQLite. It came with 63056cfa, and no release has it.

**Symptom.** SQLite, with a chunk size of 1,000,000, deleted rows and closed cleanly. `restore` brought the log back with the database, and the rows stayed deleted.

**Cause.** `sqlite.Checkpointed` is false for a size that is no multiple of a page, and that commit took false for proof of an overwrite.

**Fix.** The commit is undone.

**Test.** `TestRestoreOfAnOddSizedDatabaseReplaysNoFoldedLog`.

**Cost.** [The bug that it fixed](restore-leaves-out-log-of-overwritten-database.md) is open again.

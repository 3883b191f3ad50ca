# `put` of a database in exclusive mode left out commits

**Found by** a model testing the fix of [commits-after-savepoint-rollback-are-lost](commits-after-savepoint-rollback-are-lost.md), with random SQL against a database in memory.

**Symptom.** A program had a local database open with `locking_mode=EXCLUSIVE` in WAL mode, after a large `ROLLBACK TO`. `put` said "synced", and the other device had 100 of its 450 rows.

**Cause.** `put` learns from the `-shm` file that frames with no checksum are committed. In that mode there is none, so it stopped at the first.

**Fix.** With no index, `put` fails if such frames lead to a commit, and says to close the database. This is a refusal and not a reading. To take the frames would be a guess: they have no salt, so those of an earlier use of the file look the same, and would corrupt the copy.

**Cost.** Such a database can be saved only once SQLite has closed it. If its program has died, open and close it with `sqlite3`.

**Test.** `TestPutLeavesOutNoCommitOfAnExclusiveDatabase`.

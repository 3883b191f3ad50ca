# Commits after a large `ROLLBACK TO` were lost

**Found by** a model testing the connectors in 0.3.0.

**Symptom.** With SQLite 3.40.1 in WAL mode, `sync` passed with 100 of 450 rows saved. After a clean close the rest were gone here too, and were in no version.

**Cause.** Before 3.50.2, SQLite can leave committed frames with no checksum. The fold stopped at the first, as recovery after a crash does, and laid the older pages over the checkpointed database. `put` of a database in use stopped there too.

**Fix.** A fold reads a log up to the last commit that SQLite has made, or fails. The mount learns that place from the writes (`sqlite.Watch`), and `put` from the `-shm` file. Once its programs have gone, such a log is dropped and the version takes the database's place, or the next SQLite would recover without those commits. [The decision](../where-a-log-ends.md) has the options.

**Left.** Rows that 0.3.0 has lost cannot be brought back.

**Cost.** Two small reads of the log for each write to it, as before.

**Test.** `TestDatabaseHasWhatItsTwinOnAPlainDiskHas`. Two of its six seeds fail without the fix, and 80 passed once with it. `TestUnsummedCommitsOutlastTheirProgram`.

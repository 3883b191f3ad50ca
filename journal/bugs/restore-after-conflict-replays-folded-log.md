# After a conflict, `restore` brought back a log that had been folded in

**Found by** the tester of the last fixes for SQLite. It came with 63056cfa, and no release has it.

**Symptom.** Apart, SQLite on each of two devices deleted rows from one database and closed cleanly. `restore` of the common version said "Restored", and also brought back one side's log.
SQLite replayed it, and gave 100 or 200 rows for 2,000.

**Cause.** That commit compared the newest log that was tied to the version with one successor. After a conflict they can be of different sides, so the checkpoint passed for an overwrite.

**Fix.** The commit is undone.

**Test.** `TestRestoreAfterAConflictReplaysNoFoldedLog`.

**Cost.** [The bug that it fixed](restore-leaves-out-log-of-overwritten-database.md) is open again.

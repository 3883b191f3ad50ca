# The draft of a log in exclusive mode got the wrong database

**Found by** the tester of the last fixes.

**Symptom.** A program committed to a SQLite database with a write-ahead log and `locking_mode=EXCLUSIVE`, and its device was killed. Another device changed the same table. After the restart the `(unfinished)` copy, which should have had the last commits, was corrupt. The database itself stayed sound.

**Cause.** The mount knew a database by its open `-shm` file, which that mode does not make. The log's draft so had no tie, and was paired with the other device's database.
For the same reason, a reader in that mode folded in a log that another device was still writing.

**Fix.** A file also counts as a database if its `-wal` is open and its size is a whole number of pages (`node.mayBeDatabase`).

**Tests.** `TestLogOfADatabaseThatIsLockedExclusivelyIsTied`, `TestExclusiveReaderFoldsInNoLogOfAnotherDevice`.

**Cost.** In that mode too, `wal_checkpoint` fails within a minute of another device's commit, unless this one has committed since.

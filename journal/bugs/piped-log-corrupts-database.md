# A log from a pipe can meet another device's database (partly open)

**Found by** a tester of the fixes to databases. It is what was left of [put-log-corrupts-newer-database](put-log-corrupts-newer-database.md).

**Symptom.** One device changed a database. Later, but apart, another saved a log for the old version with `put -`, from a local name with another ending, or with `cp` onto the mount. They met, and the database was malformed.

**Cause.** Such a log had no tie, and so was taken to belong to the database's last version by time, which its device had never seen.

**Fix.** A save of a file with a log's name and magic number, and no tie, is tied to the database that its device has there (`files.tieLog`).

**Test.** `TestLogFromAnywhereStaysWithTheDatabaseThatItWasSavedBeside`. `TestUntiedLogIsNotReplayedIntoANewerDatabase` now removes the tie, to keep testing a log from 0.2.0.

**Still open.** If the other device's database has arrived before the log is saved, the log is tied to that, as it would be paired with it on a local disk. The script shows this.
A log's bytes do not say which database it is for, and a pipe has no local copy to ask. Setting aside every piped log would break the ordinary case, in which the database is its own.
A log that is renamed into place, or comes in a tar stream that is sent straight to the API, still gets no tie.

**Cost.** Two lookups and the read of one chunk, for a save whose name ends in `-wal`.

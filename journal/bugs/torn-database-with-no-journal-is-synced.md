# A torn database with no journal went to every device (fixed in part)

**Found by** a model testing the stated limits in 0.3.0.

**Symptom.** A program died in a transaction with `journal_mode=OFF`, and the malformed database took the name everywhere.

**Cause.** The close at its death was taken for a save.

**Fix.** A close with the writer's lock still held marks the database as abandoned. If it is then unsound, it is saved beside the last version. The lock alone is not enough, since a program with exclusive locking may end so after a commit.

**Left.** A part of a transaction that leaves the structure sound is still synced. So is one in a database that is encrypted, or that another program goes on writing. Only Linux shows the lock.

**Cost.** One reading of the database after such an end.

**Test.** `TestDatabaseWithNoLogKeepsItsNameOnlyIfItsDeadProgramLeftItSound`.

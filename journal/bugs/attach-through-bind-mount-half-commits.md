# A kill committed half of a transaction that came through a bind mount

**Found by** a model testing the connectors in 0.3.0.

**Symptom.** A debit that was never committed reached every device.

**Cause.** The draft named the super-journal by its program's path. At the next start nothing was mounted there, which passed for a commit.

**Fix.** A draft names only a place where the mount has seen that file. It is found by its random name, beside the open databases. If it is nowhere to be seen, the draft goes beside the database.

A super-journal outside the folder is also deleted if SQLite rolls the main database back while the device is down, and the next start took that for a commit. Such a draft now goes beside the database too.
The main database cannot settle it: its change counter rises with any later transaction.

**Cost.** In those cases a transaction that did commit is beside its database, as `unfinished`, and not in it.

**Test.** `TestKillOfTheDeviceCommitsNothingThroughABindMount`, `TestAMissingSuperJournalOutsideTheFolderProvesNoCommit`.

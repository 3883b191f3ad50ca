# A restored home's log was replayed into a database that it had never seen

**Found by** the tester of backups and upgrades.

**Symptom.** A device changed a SQLite database and synced. Its home was then restored from an earlier backup, and a program committed to the log offline. When the devices met, the
database was malformed everywhere. So it was if the lost change was in the log and the new one in the database, and if the lost change had left a hot journal.

**Cause.** A log whose tie does not match was trusted if the database had the same author, who may have folded some of it in. A restored home has the author of versions that it lacks.

**Fix.** That trust now holds only on one chain. Otherwise the bytes decide: the database must have all of the log, or each of its pages must be the tied version's or one of the log's.
If the bytes are not here, a database that was saved before the log has none of it. A journal goes with the side of a conflict that was saved on its chain, and nearer in time.

**Wrong guess.** Times alone are not enough: a database that is later than the log may be its checkpoint, or a restored home's work.

**Cost.** While a log lies beside a checkpoint from another chain, a listing reads the log's pages. If the checkpoint is partial, it reads both versions of the database. That was not timed.

**Left.** A database that is later than the log is trusted if it or the tied version is not on this disk. A log of 0.2.0, which has no tie, is weighed against the version before it, [which fails if the restored home wrote it](old-restored-home-corrupts-database.md). `inUseElsewhere` still goes by authors, which at worst saves a spare pair.

**Tests.** `TestRestoredHomePutsNoLogIntoAnotherDatabase`, `TestRestoredHomePutsNoUntiedLogIntoAnotherDatabase`, `TestRestoredHomeRollsBackNoOtherDatabase`, and for the ordinary case `TestLogStaysBesideItsCheckpointFromALaterRun`.

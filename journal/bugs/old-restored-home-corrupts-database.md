# A restored home that runs 0.2.0 puts its log beside a newer database (open)

**Found by** reading what [an earlier fix](restored-home-log-corrupts-database.md) had left.

**Symptom.** A device of 0.2.0 changes a database and syncs. Its home is restored from an earlier backup, and a program commits to the log offline. When the devices meet, the database is malformed.

**Cause.** Its log has no tie, and counts as belonging to the last version that was saved before it. That is the lost one.

**Fix.** None is known: by author, chains and times, such a log looks like one that follows an ordinary restart. The other order, in which the log is lost and the restored home writes the database, is fixed.

**Test.** `test/known/testdata/old-restored-home-corrupts-database.py`, expected to fail.

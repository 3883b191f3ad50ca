# A database's own log was called another's

**Found by** a model testing the connectors in 0.3.0.

**Symptom.** After a checkpoint that a reader had cut short, `put` refused the pair, and `mv` onto the mount synced a malformed database.

**Cause.** `Patch.Fits` required the header to count no more pages than the file had before the fold. The rest were in the log.

**Fix.** Only the folded database has to be sound. The count of mislaid pages had the same mistake.

**Cost.** None.

**Test.** `TestPartlyCheckpointedDatabaseTakesItsLog`, and each `put` in `TestDatabaseHasWhatItsTwinOnAPlainDiskHas`.

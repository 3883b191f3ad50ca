# A chmod parts a database from a log that was copied in first (open)

**Found by** the tester of the fixes to the mount. It came with 329f9305, which stays, since the faults that it ended corrupted databases in more common use.

**Symptom.** Backups 1, 2 and 1 of a database are copied in, each log first. After a `chmod` of the log, the database lacks its commits on every device, and the log is paired with the second backup.

**Cause,** read from the code and not confirmed. `tieLog` ties a log that comes first to the database that is about to be replaced. `isAstray` then compares `log.Time`, which a change of attributes moves. `logged.Time` would not move.

**Fix.** None has been tried: it was found too late for one to be tested.

**Test.** `test/known/testdata/chmod-parts-restored-log.py`, expected to fail.

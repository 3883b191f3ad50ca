# A chmod parts a database from a log that was copied in first

**Found by** the tester of the fixes to the mount. It came with 329f9305, which stays, since the faults that it ended corrupted databases in more common use.

**Symptom.** Backups 1, 2 and 1 of a database are copied in, each log first. After a `chmod` of the log, the database lacks its commits on every device, and the log is paired with the second backup.

**Cause.** `tieLog` tied a log that came first to the database that was about to be replaced. That did no harm while the log was older than its device's database, but a change of attributes made it the newer.

**Fix.** The log is [tied anew](log-copied-first-gets-wrong-database.md) when its database follows, so no time is compared.

**Test.** `TestChangeOfAttributesPartsNoLogFromItsDatabase`.

**Wrong guess.** That `isAstray` could compare `logged.Time`. For a log that is restored after a deletion, that is the time of its first save, and the log would meet a later database.

# A log that is copied in first is paired with the database that was replaced

**Found by** the tester of the fixes to the mount. It came with 329f9305, as [this one](chmod-parts-restored-log.md) did.

**Symptom.** Two devices each unpack a log and then its database over the same one. The pair of conflict copies is malformed, and the right database is another copy, with no log.

**Cause.** Nothing renewed the tie from `tieLog` when the same author then replaced the database.

**Fix.** If a log and then its database are each written on the mount by a program that opens them only to write, as SQLite never does, the log is tied to the new database (`followCopy`).
One program must write both, or the second must end within a minute of the first.

**Test.** `TestLogsThatAreCopiedInFirstEachKeepTheirDatabase`.

**Not taken.** Taking the author's next database for the log's own when the log is read. After a conflict, that can be the one into which another device's log was folded.

**Left.** The old tie stays if the device restarts between the two files, if the database is renamed into place after a log that was not, or if both come by `put -`.

**Cost.** One more version of the log, with no content, when it is copied in first.

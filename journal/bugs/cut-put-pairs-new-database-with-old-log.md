# A `put` that was cut off paired a new database with its old log

**Symptom.** Found by the tester of clients. A database and its write-ahead log were put a second time over a slow link, and the device was lost midway. The other had the new
database beside the old log, and SQLite found it malformed.

**Cause.** The new log followed the new database, but nothing held the database back for the log.

**Fix.** The new log's content is first saved under a passing name, `.lockbox-` and its sum. The database follows that, the log follows the database, and the passing name is deleted.
No content is sent twice, and 0.2.0 obeys the order.

**Test.** `TestImportedDatabaseWaitsForTheContentOfItsLog`.

**Not taken.** Sending the log first gives the opposite pair. Deleting the old log first loses its commits until the rest arrives. Saving the database twice, around
the log, fails since the first version takes effect as soon as its content is there.

**Cost.** Such a database is sealed before any of it is sent. A kill during those last steps can leave the passing name, or the mismatched pair until the `put` is repeated, and `restore` of the directory brings that name back.

**Left.** It is done only for a local copy that has had the log before, since a look-up for each file would slow every import.

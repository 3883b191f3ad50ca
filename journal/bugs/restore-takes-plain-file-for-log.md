# `restore` took a plain file for a log

**Found by** the tester of the fixes to databases. The fix of [restore-parts-database-from-log](restore-parts-database-from-log.md) had caused it.

**Showed.** `restore plan`, of 1024 bytes, also brought back a deleted text file `plan-journal`. On a cache with no member in reach, `restore travel` failed since it could not read `travel-journal`.

**Cause.** A deleted log was known by its name alone, and a present one had to be read whatever it was beside.

**Fix.** A deleted file whose first bytes are not SQLite's stays deleted. A log that cannot be read stops no restore of a directory, or of a file whose size no database has.

**Not taken.** Going by the database's own first bytes would miss encrypted databases.

**Test.** `TestRestoreBringsBackNoOtherFileForALog`. The case of the cache was checked only with the tester's script.

**Left.** Where the second file is not on this disk and the first has a multiple of 512 bytes, it still counts as a log.

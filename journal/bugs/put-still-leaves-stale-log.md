# `put` still left an old log beside a new database

**Symptom.** Found by the tester of the fixes for git. A directory was put while its database was open. Once that was closed, it was put again: (a) the database alone,
(b) the directory with an unrelated clash of names, (c) the directory after a local rename. The folder's database was malformed. In 0.2.0, (b) stopped at the clash and left the old pair.

**Cause.** (a) A lone file says nothing of what lies beside it. (b) Logs were deleted only after a put with no error. (c) Only notes on this local path counted.

**Fix.** (b) They are also deleted when the rest is saved. A put that is cut short deletes none, since the log may have been yet to come.
(c) If the database is replaced, a log that the device has got or put from any place, and that is unchanged in the folder, is deleted.

**Tests.** `TestPutWithAClashLeavesNoOutdatedLog`, `TestPutFromAnotherPlaceLeavesNoOutdatedLog`.

**Fix of (a).** A lone database that replaces another takes the old log away, and the command then puts the `-wal` or `-journal` that lies beside it. Naming `db-wal`
puts `db` first. So the two always travel together, and no order of commands parts them. A log that has changed in the folder is not deleted: it and the database that was replaced get a "rescued" name.
The mount did that only if two devices had written them.

**Tests of (a).** `TestPutOfADatabaseAloneLeavesNoOutdatedLog`, `TestPutOfADatabaseOrItsLogSavesBoth`, `TestPutOverADatabaseSetsTheMountsLogAside`.

**Not taken.** Having the command say which logs lie beside the file needs a parameter that a running 0.2.0 refuses, and still leaves the old log when the local one has been reused since.

**Cost.** `put db` may save two files. Between the two, and if it is cut short there, the folder has the database with no log. The local copy has both.

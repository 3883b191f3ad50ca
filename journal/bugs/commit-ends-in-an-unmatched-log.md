# Commit ends in an unmatched log

Found by a model testing 0.3.0 and its fixes. With several devices writing one SQLite database in WAL mode, about one commit in 300 ended in a `-wal.unmatched-…` file, and in no copy of the database.

**Cause.** An open that finds its file replaced answers `ESTALE`, and the kernel looks the name up again. It does so only once. If yet another version had come by then, the mount opened the one just looked up, which had no name any more.
SQLite then made its log beside a database that nobody had open, so the log passed for a copied one, and did not fit. A trace of the nodes showed that: 10 files made in this way, in the two runs traced.

We had guessed that the name was lost between the open and the making of the log. That cannot happen, since a file keeps its name once it is open for writing.

**Fix.** A file that is opened for writing by its name has that name. The version that came during the call waits, as if it had come a moment later (`regainName`).
If another program here has meanwhile opened that version to read and write, or the old one was not whole without a log that has gone, the open fails with `ESTALE` (`hasLostLogs`). Two databases would otherwise share one log.

**Test.** `TestLogBelongsToADatabaseThatWasOvertakenAsItWasOpened` and `TestTwoVersionsOfADatabaseShareNoLog` play the kernel's part, with no race. The script that found it lost none of 10,176 commits in six runs, against 2 of 3,322 in two runs just before the fix.

# The conflict copy of a log had no database

**Found by** the tester of the clients.

**Showed.** Two devices left commits in one database's log. The loser's was `db-wal (conflict …)`, which SQLite cannot open, and the first read changed the database that it fitted.
A database that lost while torn was likewise parted from its hot journal.

**Cause.** Conflict copies are named file by file, and only the name `db-wal` was looked at for a tie.

**Fix.** A listing on the mount, or a `get` of the tree, saves the copy and the database that it is tied to as a rescued pair. A hot journal is saved likewise with its device's conflict copy of the database, which also stays.
The mount waits while a program has the log open. Pairs whose logs were written in one second get different names.

**Not taken.** Giving the copies matching names would have 0.2.0 show another folder, and a database that is not in conflict has no copy to name.

**Wrong guess.** At first every such copy was rescued. But a mere reader on another device [left dozens](reader-deletes-writers-log.md), all folded in long ago, and `TestReaderElsewhereUndoesNoCommit` found as many databases.
A log now stays a conflict copy if its own device has written the database since, unless another device had a log for the same version and
the database lacks this one's pages.
`TestDatabaseOpenOnBothDevices` then found one too many, rescued while its program was still running elsewhere. So another device's log waits for its index, which is saved as the program ends, or else for a minute.

**Tests.** `TestLogsThatAreWrittenApartEachKeepADatabase`, `TestTornConflictCopyIsRescuedWithItsJournal`.

**Cost.** Once the pair is saved, `conflicts` no longer lists the log. The device's log has a warning. A copy that stays is weighed again at each listing.

**Left.** If programs die in a transaction on both sides, and one side's database keeps the name but the other's journal does, the first's journal stays a conflict copy. This was read from the code, and not seen.

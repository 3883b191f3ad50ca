# Commits in a log lost to a deletion or rename made apart

It stays open where 0.2.0 deletes the database, since the deleting device does the mending.

**Found by** the tester of the clients.

**Showed.** One device left commits in `db-wal` while another renamed `db`, or deleted its directory. Only the log was left, and the first `sqlite3 db` deleted it.

**Cause.** A commit to the log is an edit of the database, but they are two files, so no edit met the deletion.

**Fix.** The device that took the database away brings it back under its old name, when a log that is tied to it arrives (`files/orphans.go`, `View.TakenUnawares`).
After a rename there are then two databases, as after a `put`. If another database has the name by then, the log is set aside with its own, which is now found wherever it has been moved.

**Not taken.** Any device could act on a log without a database, but then `rm db` would bring the database back, and so would a listing in the middle of `rm db*`.
Clocks cannot tell those cases apart. Only the order in which the deleting device admitted the two can.

**Tests.** `TestCommitsInALogBeatARemovalMadeApart`, `TestDatabaseThatIsRemovedBesideItsLogStaysAway`.

**Cost.** A log that arrives with no database, and with none in its name's history, costs one pass over the index, in steps.

**Left.** The log stays alone if the deleting device runs 0.2.0, or stops in the moment after the log has arrived. A program that opens the name before the database is back still deletes the log.
Both files are then in history.

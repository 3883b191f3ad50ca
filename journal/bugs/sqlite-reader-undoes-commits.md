# A SQLite reader undid another device's commits

**Symptom.** Found by the tester of the mount. One device inserted rows while another only ran `select`. Of 235 commits over 70 left the
database, and some were in no file.

**Cause.** SQLite syncs its journal, so that became a version. The reader saw it without the writer's lock, took it for a crash's, and
rolled back. In WAL mode the reader folded the log into the database as it closed, and that save raced the writer's next.

**Fix.** The writer keeps a transaction to itself. While a journal with SQLite's header stands beside a database that is open for writing,
neither is saved or drafted, except that the program's fsync of the database saves it: that is the commit. The last version is then what a
rollback would give, so no journal is needed to get there. If the program dies, the journal and the database are both saved. An empty
write-ahead log and its index wait likewise, since a reader's would take the name from the writer's. And a write to a database is refused
while its log is another device's, under a minute old, and unwritten here. SQLite ignores that failure when it closes, and leaves the log
alone.

**Test.** `TestReaderElsewhereUndoesNoCommit`, and `TestOthersSeeOnlyCommittedTransactions` for four journal modes, with and without syncs,
and four ways to end.

**Not taken.** Hiding other devices' journals leaves a torn database after a real crash. Showing one after a minute still does so for that
minute, and rolls back a confirmed commit if the link drops between the database and the journal's deletion. Holding the journal back also
protects readers that run 0.2.0.

**Cost.** An explicit checkpoint fails in that minute. A writer that runs 0.2.0 still publishes live journals. A transaction over several
attached databases publishes its journals from the moment it names the others, as only they can undo it.

Timed once on a busy machine, 300 commits took 1.71 s against 2.67 in 0.2.0, since the journal is no longer saved.

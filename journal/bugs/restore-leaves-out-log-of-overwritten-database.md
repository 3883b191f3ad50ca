# `restore` leaves out the log of a database that has been overwritten (open)

**Found by** the fixer of logs and their databases.

**Symptom.** After `cp other.db n.db; rm n.db-wal`, `restore n.db` gives the old database without the commits in its log, and says nothing. They are in history, and `restore n.db-wal` brings them back.
The script shows this.

**Cause.** A log comes back only if it was deleted along with its database, or by a restore. In history, an overwrite looks just like SQLite folding the log in and deleting it.

**Tried, and undone.** 63056cfa compared the bytes. The last log that was tied to the version came back if the next version had a page that was in neither.
That took a folded log for a dropped one [after a conflict](restore-after-conflict-replays-folded-log.md), and for [a database of an odd size](restore-replays-log-of-odd-sized-database.md).
SQLite then replayed the very changes that the restore was to undo. That is a wrong answer in plain use, and worse than this bug, which takes deleting a log by hand.

**Not taken.** Asking whether the next version has the whole log would bring the log back after a checkpoint that was saved in two steps, and so undo the restore.

**Left to try.** Compare the log with every successor of the version, on each side of a conflict, and bring it back only if each is shown to lack it. "Cannot tell" must leave it deleted.
The commit has a test for seven kinds of overwrite and checkpoint, which was removed with it.

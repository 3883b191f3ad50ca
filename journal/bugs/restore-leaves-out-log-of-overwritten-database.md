# `restore` left out the log of a database that had been overwritten

**Found by** the fixer of logs and their databases.

**Showed.** After `cp other.db n.db; rm n.db-wal`, `restore n.db` gave the old database without the commits in its log, and said nothing.

**Cause.** A log came back only if it was deleted along with its database, or by a restore. In history, an overwrite looks just like SQLite folding the log in and deleting it.

**Fix.** The bytes tell the two apart (`droppedLog` in `files/restore.go`). The last log that is tied to the version comes back if the next version has a page that is in neither.
The log must have been deleted after the overwrite, or within a minute before it.

**Test.** `TestRestoreBringsBackTheLogOfAnOverwrittenDatabase`.

**Not taken.** Asking whether the next version has the whole log would bring the log back after a checkpoint that was saved in two steps, and so undo the restore.

**Cost.** Restoring a database that has had a log reads both versions and the log once.

**Left.** The log stays in history if it has no tie, as one from 0.2.0, if another log replaced it, or if any of the three files is not on this disk. Restore it by name.

# A SQLite reader deleted another device's log

**Found by** a tester of the later fixes, as dozens of conflict copies of `db-wal` after one device had only read while another wrote.

**Symptom.** Beside 150 commits, a reader left 46 copies. If the writer then stopped without folding its log in, its last commit was in such a copy, or only in history.

**Cause.** The reader opened a log that had only its header, found nothing to fold in, and deleted the name as it closed. By then the log had a commit. The mount saw that a version was deleted unseen,
and put it back as a conflict copy, at once or when the next reader made a log.

**Fix.** The deletion is left undone if the log is another device's and under a minute old, and the program has the database open and has not changed it (`seen.onlyReads`).

**Test.** `TestReaderDeletesNoCommitThatHasComeMeanwhile`. `TestReaderElsewhereUndoesNoCommit` is the load that showed it.

**Wrong guess.** The `fchown` that SQLite calls as root. A line printed at each save, deletion and putting back showed that the reader saved no log.

**Cost.** An empty log of another device can stay until someone writes the database, or reads it after that minute. A reader on 0.2.0 still makes the copies, and any reader can leave one of `db-shm`.

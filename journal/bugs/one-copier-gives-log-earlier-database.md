# One program's second copy gives a log the earlier database (open)

**Found by** the tester of the last fixes for SQLite. 0.2.0 has it too. fe27a803 had fixed it, and b995ae4a brought it back.

**Symptom.** One process on A copies a closed database onto the mount, and later a newer log and then that log's database. Apart, B commits and closes.
The rescued pair is malformed, and the log's commits are in no sound database. The right database is beside it as a conflict copy, with no log.
The script shows this.

**Cause.** `followCopy` takes the log for the second half of the first copy, so it is not [tied anew](log-copied-first-gets-wrong-database.md) when its own database follows.

**Tried.** Tying such a log anew if the same process copies a further database. The script then passes, but its mirror image fails, which passes now: one process copies a database, its log, and then a closed database.
The rescued pair was malformed (one run each way). The mount sees the same three saves in both, and a log's bytes do not say which database it is for.

**Not taken.** Undoing b995ae4a ties the log anew in the mirror image too, and also for [any program's second copy](second-copy-gives-other-devices-log-wrong-database.md).
A time limit on the first copy would help only if the copies are far apart, and would part a slowly copied log from its database.

# A second copy gives another device's log the wrong database

**Found by** the tester of the fixes for SQLite. It came with fe27a803, though 0.2.0 corrupts the database too.

**Symptom.** A copies a database and then its log onto the mount, twice within a minute. Apart, B leaves commits in the log. Once they have met, the database is malformed, and B's commits are in no sound one.

**Cause.** `followCopy` took the first copy's log for one that had come ahead of the second database, and tied it anew. With that further version A's attributes won the conflict,
and [B's log lost its tie](rescue-of-one-log-unties-the-other.md).

**Fix.** That bug's fix ends the damage. Also, a log that one program has copied after its database is not tied to the next.

**Not taken.** Undoing `followCopy` would bring back [a corrupt pair](log-copied-first-gets-wrong-database.md), and a `chmod` did the same harm without it.

**Test.** `TestLogThatFollowedItsDatabaseIsNotTiedToTheNext`.

**Left.** A log that was copied ahead of its database, or by another program, is still tied to a further database that is copied within the minute. The log that follows replaces it.

**Cost.** A log that comes ahead of its database [keeps the wrong tie](one-copier-gives-log-earlier-database.md) if the same process had copied the database before that.

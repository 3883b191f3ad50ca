# An evicted device's commits took effect when it joined again

**Found by** the tester of backups and upgrades.

**Symptom.** On a stolen laptop, `delete from t` was committed to a write-ahead log. After an eviction and a new join the circle's database was empty, and no copy showed it.

**Cause.** A device that joins again replaces nothing, but a log changes its database by merely taking a free name. So did the draft of a log that had never been saved.

**Fix.** A log gets its name only if its database has come back too, and has its own. Otherwise it is a conflict copy that never takes the name, which is saved with its database as a `rescued` pair. The draft goes beside, with a copy of its database.

**Cost.** An honest laptop's last commits are in the copy. After an ordinary crash with `synchronous=OFF`, so are those of a log that was made just after another was deleted, if the database is another device's.

**Left.** No pair is made for a log of 0.2.0, which has no tie, or if the circle has renamed the database. The log stays as a conflict copy.

**Tests.** `TestLogOfADeviceThatJoinsAgainChangesNoDatabase`, `TestDraftOfANewLogChangesNoDatabaseAfterAJoin`.

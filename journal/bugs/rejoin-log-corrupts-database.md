# A device that joined again put its log beside the circle's older database

**Found by** the tester of backups and upgrades.

**Symptom.** Offline, a laptop changed a SQLite database, and committed once more to the log. It was evicted and joined again. Its database came back as a conflict copy, but its log took the name, and the circle's database was malformed.

**Cause.** Each file was brought back by itself, and the log's name was free. [The same author](restored-home-log-corrupts-database.md) then made the two pass for a pair.

**Fix.** Either of two is enough: the one for authors, and [the one for the log's name](rejoin-applies-evicted-log.md).

**Test.** `TestLogOfADeviceThatJoinsAgainChangesNoDatabase`.

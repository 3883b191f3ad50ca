# A log that was put met a newer database

**Found by** the tester of the fixes to joining again.

**Symptom.** A device put a write-ahead log while offline. Another committed and closed. The database was then malformed, with no conflict.

**Cause.** The guard of log-meets-other-devices-database went by an attribute that only the mount sets.

**First fix.** A log without the attribute is taken to belong to the database's last version before it. If another device has replaced that, the two are set aside as before.

That left the case in which the other device wrote first and the log was put later, where times cannot tell.

**Second fix.** `put` sets the attribute. Once a log is sealed, the record of local copies says which version the copy's database is. If the folder has another, an edited log is saved
under a "rescued" name with that version beside it, and an untouched one is left alone. So `get` never meets the pair, and it also holds if this device's own mount changed the database,
which the mount's guard lets pass. The record ignores the attribute, or each log would look changed in the folder.

**Tests.** `TestLogThatIsPutLaterStaysWithItsDatabase`, and `TestUntiedLogIsNotReplayedIntoANewerDatabase`, which now puts its log from another local name so that it stays untied.

**Left.** A log from 0.2.0 has only the first fix. One from `put -`, or from a local name that does not end in `-wal`, is [tied to the database that is there](piped-log-corrupts-database.md). If history no longer has the copy's database, the log is rescued alone. `put` counts a rescue
as a conflict, though `lockbox conflicts` does not list it.

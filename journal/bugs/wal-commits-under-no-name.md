# Closing a database deleted another device's log

**Symptom.** The journal admitted it, and the tester of known limits showed it. A database in WAL mode was open on two devices. The first to
close removed `db-wal`, which by then held the other's synced commit.

**Cause.** SQLite closes the log before it deletes it, so the name already led to the other version.

**Fix.** As in [gzip-deletes-unseen-edit](gzip-deletes-unseen-edit.md): that log stays as a conflict copy.

**Test.** `TestClosingADatabaseKeepsAnotherDevicesLog`.

# An undo put an old log beside a newer database

**Symptom.** Found by the tester of programs on the mount. The undo left another device's newer `db` alone and restored `db-wal`,
which made it malformed.

**Cause.** It judged each file by itself.

**Fix.** A journal or log stays as it is if another device has saved its database since. That was too wide: see
[undo-skips-journal-named-file](undo-skips-journal-named-file.md).

**Test.** `TestUndoPutsNoLogBesideANewerDatabase`.

# SQLite's `.restore` dropped commits that it had not read

**Symptom.** One device restored an old backup over a database to which another had since added a row. There was no conflict copy, and the row was only in history.
A program that loads a database into memory and later writes it back makes the same calls, so this was also an ordinary stale save.

**Cause.** Every transaction counted as built on the version that it began from. Reads cannot say otherwise, since SQLite reads each page that it replaces.

**Fix.** The first transaction on another device's version is saved alone, and judged by its outcome. If it wrote every page, counted as a change of the schema, and left other rows or another schema, that version stays as a conflict copy. `VACUUM` passes, since it keeps the rows.

**Cost.** In WAL mode that one commit is folded at once. A `VACUUM` or a restore there reads both versions. A program that works from memory leaves a copy at each turn after another device's, even if it had loaded that version.

**Left.** Once a program here has committed to a version, later transactions build on that. An encrypted database cannot be judged. SQL that deletes rows is obeyed.

**Tests.** `TestABackupThatIsRestoredLeavesAnotherDevicesCommits`, `TestADatabaseThatWasKeptInMemoryLeavesAnotherDevicesCommits`, `TestWorkByTurnsOnADatabaseLeavesNoCopy`, `TestOnlyACopyOfOtherRowsSupplants`.

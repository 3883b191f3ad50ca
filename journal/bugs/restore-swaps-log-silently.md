# `restore` swapped a database's log without saying so

**Found by** a tester of the later fixes.

**Symptom.** `restore db --version` brought back that version's log over a newer one, and said nothing of the commits that so went into history. Restoring the newer log by name then replayed it into the wrong database.

**Cause.** Only a log that was deleted was reported. And a log of this device counted as astray only if it had come back from a deletion.

**Fix.** A replaced log is named as a deleted one is. A log also counts as having come back if other bytes had its name in between, so it is set aside with its own database.

**Test.** `TestRestoreNamesALogThatItReplaces`.

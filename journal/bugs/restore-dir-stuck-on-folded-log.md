# `restore DIR` stuck at a folded log

**Found** by a model testing 0.3.0.

**Symptom.** After an upgrade from 0.2.1, every run said "Restored", and a deleted report never came back.

**Cause.** The upgrade folds a SQLite log into its database, and deletes it. That passed for the user's last deletion. The log came back, and was folded and deleted again.

**Fix.** The deletion of a log [that was folded](restore-dir-left-out-an-unfolded-log.md) is none to take back. The reader decides that, so homes that have been upgraded need nothing.

**Test.** `TestRestorePassesOverAFoldedLog`.

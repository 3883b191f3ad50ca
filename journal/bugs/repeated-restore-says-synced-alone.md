# A repeated restore was called synced on one device

**Found** by a model testing 0.3.0, in the commands and the local API.

**Symptom.** After exit 3, a second try gave exit 0.

**Cause.** It had nothing to write, and so nothing to wait for.

**Fix.** `restore --at` and an undo also wait for all that earlier ones on this device have yet to sync, whatever their paths.

**Test.** `TestARestoreOrAnUndoThatIsTriedAgainWaitsForTheFirstTry`.

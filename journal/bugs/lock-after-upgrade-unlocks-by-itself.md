# A lock after an upgrade undid itself

**Found by** a model testing access to one's data in 0.3.0.

**Symptom.** After a link to the program had moved and the old release was deleted, `lock` failed. Ten seconds later the service had mounted the folder again.

**Cause.** To lock, the device runs its program again, by a path that was gone. And a lock was only in the process, so any new start undid it.

**Fix.** It tries the path by which it was started, and on Linux the running image. A lock is also [recorded for the login](../locks-that-last.md), before anything else is done.

**Test.** `TestADeviceLocksThoughItsProgramIsGone` and `TestOnlyItsUserUndoesAServicesLock`.

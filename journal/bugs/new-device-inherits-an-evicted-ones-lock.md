# A device that had just joined said that it was no longer a member

**Symptom.** Found by a model testing [locks that last](../locks-that-last.md), before their release. An evicted laptop locked. Its owner deleted the home and joined again. The service then started locked, and `status` gave the old device's id and "no longer a member".

**Cause.** The record of a lock goes by the home's path, and so outlasted its device.

**Fix.** `init` and `join` forget it.

**Test.** The end of `TestOnlyItsUserUndoesAServicesLock`.

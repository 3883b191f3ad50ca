# put sent the lock of a repository inside another unit

**Found** by a model testing 0.3.0, in the commands and the local API.

**Symptom.** git then refused to work on the other device.

**Cause.** Only the outer unit's kind was asked.

**Fix.** The scan asks the innermost, as the mount does.

**Test.** `TestPutLeavesOutTheLockOfAUnitInsideAnother`.

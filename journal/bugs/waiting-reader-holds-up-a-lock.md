# A program that waited for a file kept the keys in memory through a sleep

**Symptom.** With its holders silent, a read or write of a file that was not here made a lock take 17 to 20 s. A sleep allows 5.

**Cause.** The reader holds the file's lock while it waits, and the writer holds up the kernel's write-back. Saving the open files needs both.

**Fix.** A device that is to lock first ends all waits for content (`Replica.EndWaits`). Those programs were about to lose the mount anyway.

The first form of that gave a wrong answer. The read failed while the mount still saved, so `cp film report` closed its part, and that took the name on every device.
Now the read lets go of the file at once, but its program gets no answer until the mount has stopped saving. If the lock is given up, the read goes on.
The ended wait also has an error of its own, since the recovery of drafts takes `ErrNotHere` to mean that the bytes are gone.

**Tests.** `TestALockDoesNotWaitForAFileThatIsNotHere` and `TestALockLeavesAWaitingCopyUnfinished`.

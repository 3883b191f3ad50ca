# A program that waited for a file kept the keys in memory through a sleep

**Symptom.** With its holders silent, a read or write of a file that was not here made a lock take 17 to 20 s. A sleep allows 5.

**Cause.** The reader holds the file's lock while it waits, and the writer holds up the kernel's write-back. Saving the open files needs both.

**Fix.** A device that is to lock first ends all waits for content (`Replica.EndWaits`). Those programs were about to lose the mount anyway.

**Test.** `TestALockDoesNotWaitForAFileThatIsNotHere`.

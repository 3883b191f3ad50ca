# A deleted open file came back after a kill

**Symptom.** Found by the tester of clients. A file that had been open for some seconds was deleted, and the device killed at once. The file
was back.

**Cause.** Its draft stayed until the keeper's next round.

**Fix.** Deleting a file, or renaming another over it, removes its draft before the call returns.

**Test.** `TestDeletedOpenFileStaysDeleted`.

# A second, wider undo deleted the owner's file

**Symptom.** A thief edited a file three times, and the last edit came after a first undo with too late a time. An undo with the right time then deleted the file, and exited 0.

**Cause.** The first undo had struck the late edit. The second took that for a user's deletion of the file, and so brought nothing back. To run an undo again after undoing it deleted the file too.

**Fix.** An undo's strike is nobody's choice. See [late undos](../late-undos.md).

**Test.** `TestUndosOfTheftsThatAreEasyToGetWrong`, `TestALateUndoEndsAsOneThatHadEverything` and `TestAnUndoThatIsUndoneDoesNotGoOn`.

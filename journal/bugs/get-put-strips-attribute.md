# Get and put stripped an attribute that the local disk refused

**Symptom.** Found by the tester of commands. An untouched `put` removed it on all devices.

**Cause.** The note had the folder's attributes, and not those that were written.

**Fix.** See [untouched-put-changes-modes](untouched-put-changes-modes.md).

**Test.** `TestAttributeThatTheDiskRefusesIsReported`, with `TestPutOfAnUntouchedCopyChangesNothing`.

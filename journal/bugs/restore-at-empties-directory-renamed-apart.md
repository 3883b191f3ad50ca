# A directory that was moved while a restore removed it stayed empty

**Found** by a model that tested restore and undo on real devices.

**Symptom.** It was empty on every device, with no word.

**Cause.** Only a deletion by hand started a refill.

**Fix.** So does one by a restore. One by an undo does not: an undo takes a thief's files out of a directory even if it knows that another device has moved that.

**Test.** `TestARestoreEmptiesNoDirectoryThatWasMovedApart`.

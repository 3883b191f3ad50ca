# A lone untouched file was saved again

**Symptom.** Found by the tester of commands. Each `put` made a version, and undid another device's deletion.

**Cause.** A lone file went to `Folder.Put`, without `UnlessSame` or the test for deletions.

**Fix.** It gets both.

**Test.** `TestPutOfAnUntouchedCopyChangesNothing`.

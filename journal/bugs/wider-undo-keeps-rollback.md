# A wider undo kept a thief's rollback

**Symptom.** Found by the tester of commands. A thief restored an old draft and later overwrote it. After an undo from too late a
time, the right one left the draft with the name.

**Cause.** The thief's restore, and so its put-back, named the draft's honest writer.

**Fix.** See [undo-deletes-restored-file](undo-deletes-restored-file.md).

**Test.** `TestWiderUndoTakesBackAThiefsRestore`.

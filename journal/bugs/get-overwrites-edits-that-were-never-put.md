# `get` overwrote edits that were never put

**Found** by a model testing the real programs.

**Symptom.** A second `get` replaced a plain file that had been edited since the first. The edit was in no history.

**Cause.** Only units were weighed before they were replaced.

**Fix.** A file that was got or put there, and has bytes that the folder never had, is renamed with its database's logs. A file that was never a copy is still replaced, as by `cp`. Refusing would have broken scripts that use `get` to start again.
A further note says what was last got over a file, or getting two paths to one place in turns would leave a copy each time. The cost is a read of each file that is replaced, and a request for each that differs.

**Again.** A model that tested this fix renamed the directory in the folder, and got it to the same place under its new name. The edits were overwritten, since the notes go by the path in the folder too. A file with no note is now looked up under the paths that the top has had, as far as history has them. A note by id would have missed the copies that exist already.

**Left.** The rename is not known once history has dropped it, nor for an ignored top.

**Test.** `TestGetKeepsEditsThatWereNeverPut` and `TestGetKeepsEditsAfterARenameInTheFolder`.

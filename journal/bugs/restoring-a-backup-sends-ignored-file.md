# Restoring a backup sent an ignored file

**Found** by a model testing the real programs.

**Symptom.** An ignored `.env` outlived its rule. After `get /`, a deletion and `put --replace`, every device had it.

**Cause.** Only the folder knew that the file was ignored, and the deletion took that away.

**Fix.** The device's note on a local copy says that it is of an ignored file, and `put` saves it as one. It stops once history shows that this device has sent those bytes under that name, as `unignore` does. The mark is a reserved id, since the note has no bit to spare, and an earlier release reads it as a file that has gone.
A moved copy is known by its modification time. A copy that an earlier release got, that `export` wrote, or that is put on another device has no mark, so only the rules protect it.

**Test.** `TestPutOfABackupSendsNothingThatWasIgnored`.

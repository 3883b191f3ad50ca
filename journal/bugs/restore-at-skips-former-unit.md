# `restore --at` skipped a former unit that 0.3.0 had changed

**Found by** a model's random restores in a circle with devices of 0.3.0.

**Symptom.** A directory had lost its marker. A device of 0.3.0 then committed to a repository in it, and saved files there. A restore to before that exited 0, and left all of it as it was.

**Cause.** A restore leaves a unit alone if its stamps name the same state as at that time. To 0.3.0 such a directory is plain, so its changes have no stamp of it.

**Fix.** That short cut is taken only for a directory that has its marker. In any other the files are compared.

**Test.** `TestRestoreTakesBackPlainChangesToAFormerUnit`.

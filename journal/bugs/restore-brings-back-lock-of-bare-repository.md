# A restore brought back the lock of a bare repository

**Found by** the tester of the fixes for restore. 0.2.0 has it too.

**Symptom.** After `git init --bare d/s`, a push, `rm -r d` and `restore d`, `HEAD.lock` was back and the next push failed. One named `s.git` was fine.

**Cause.** `inGitDir` knew a bare repository by its name.

**Fix.** A directory that has had `HEAD`, `objects` and `refs` is one too, as it is for git.

**Test.** `TestRestoredBareRepositoryHasNoLockWhateverItsName`.

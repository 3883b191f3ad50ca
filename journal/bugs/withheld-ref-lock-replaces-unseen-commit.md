# A ref's lock replaced a commit that came after it was written

**Found by** the tester of the fixes for git.

**Symptom.** A program wrote `main.lock`, another device's commit arrived, and the program read `main` again and renamed the lock. That commit was on no branch.

**Cause.** A file that is renamed over another is not made from a version that was first seen after the file was saved. Since [locks stay local](lock-conflict-becomes-broken-branch.md), a lock is saved only at its rename.

**Fix.** The lock of a ref counts from its last write.

**Test.** `TestLockOfARefReplacesNoCommitThatCameAfterItWasWritten`.

**Cost.** A file `X.lock` that is given an old mtime and renamed over `X` can leave a spare conflict copy, if another device has just changed `X`.

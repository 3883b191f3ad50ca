# `git status` elsewhere failed a commit halfway

**Symptom.** Found by the tester of the fixes for git. Online, one device ran `git status` in a loop and the other `git commit -a`. In 33 of 100 commits git moved the branch but was
"unable to write new_index file", and a next commit from the old index reverted the first. 0.2.0 had 10 such errors and then a broken index.

**Cause.** `index.lock` was synced. When both gits took it at once, each went on to rename or delete whichever had the name.

**Fix.** The mount keeps a new `index.lock` beside a `HEAD` to itself, as it does a hot journal. Its rename saves the bytes straight to `index`, so the lock is never in the folder.
Closing it still seals them, so that git hears of a full disk before it moves the branch. A lock that rules ignore is now ranked too when it becomes the index.

**Test.** `TestAnotherDevicesGitLeavesTheLockAlone`.

**Not taken.** Renaming this device's own lock from among the conflict copies does not help once the other git has deleted it. Saving the lock just before its rename leaves a short race of the same kind.

**Cost.** A git on one device no longer refuses to start because a git on another holds the index. That was never sure. A lock that is left behind is gone after a restart.

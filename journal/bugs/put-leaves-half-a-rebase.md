# Two copies' `put` left half a rebase

**Found by** the tester of the last fixes for stores and `put`. It came with c082a784, and no release has it.

**Symptom.** A put a repository during a rebase. B got it, aborted, and put. A went a step on, and put. `rebase-merge` then had only the files that the step had changed,
and `git rebase --continue` and `--abort` both failed with "could not read head-name": 3 of 3 runs. So it was if A took its step on its mount, offline.

**Cause.** B's `put` deleted the directory as a whole. A's weighed it file by file, and left out the untouched ones as deleted by another device. Offline, edits beat the deletion file by file.

**Fix.** c082a784 is undone, so `put` deletes none of these files. That reopens [the bug that it fixed](put-keeps-finished-merge.md).

**Test.** `TestPutOfAnAbortedRebaseLeavesAnotherCopysWhole`.

**Left.** An abort on B's mount deletes the directory too, and probably has the same effect. That has not been run.

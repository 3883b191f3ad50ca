# A second `put` leaves a finished merge's autostash (open)

**Found by** the tester of the last fixes for stores and `put`. 0.2.0 has it too.

**Symptom.** A repository is put during `git merge --autostash`, and again once that is aborted and the stashed edit is thrown away. The next commit in the folder says "Applied autostash",
and brings the edit back into the work tree: 3 of 3 runs.

**Cause.** `MERGE_AUTOSTASH` stays in the folder with the merge's other files, so this is a case of [the finished merge that stays](put-keeps-finished-merge.md). The fix for that, which is undone, missed it: `git.States` lacks the name.

**Way out.** `git merge --quit` in the folder moves the edit to the stash list, and leaves the work tree alone.

**Test.** `test/known/testdata/put-keeps-merge-autostash.py` is expected to fail.

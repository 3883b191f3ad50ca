# A conflict in `packed-refs` set branches back

**Symptom.** Found by the tester of clients. Apart, one device committed and ran `git gc`, and the other deleted an old branch. The commits ended on no branch.

**Cause.** Both rewrote `packed-refs`, which by then was all that named the new commits.

**Fix and test.** As for [packed-branch-drops-a-commit](packed-branch-drops-a-commit.md). The deleted branch comes back if its device's `packed-refs` becomes the copy.

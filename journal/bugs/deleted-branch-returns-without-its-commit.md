# Deleted branch returns without its commit (rank 2)

**Open. Found by** the tester of the fixes for git. No fix has been tried. The cause is read from the code, and the rank is model-labelled.
[Its script](../../test/known/testdata/deleted-branch-returns-without-its-commit.py) shows it.

- Promise: F8.
- Steps: apart, A runs `git fetch --prune; git gc --prune=now`, and B deletes a tag. Then `git log --all` and `git gc` die with "bad object refs/remotes/origin/topic". So with `git branch -D` and an expired reflog.
- Cause: B's `packed-refs` wins and brings the ref back (admitted), but its objects are deleted.
- 0.2.0: too.
- Users: delete the ref that git names, with `git update-ref -d` (not tried). Prune only while all devices are online.

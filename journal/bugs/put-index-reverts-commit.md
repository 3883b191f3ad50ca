# An index that is `put` apart can revert a commit (open)

**Found by** the tester of the fixes for git. It is what is left of [stash-pop-apart-reverts-commit](stash-pop-apart-reverts-commit.md).

**Symptom.** One device commits to `topic` in a local copy, goes back to `main`, and puts the repository. Another, apart, checks out `topic` and puts it. The folder then has `HEAD` at the new commit, with an index and a working tree
from before it, so the next commit undoes that one.

**Cause.** No file is in conflict: one side moved only the branch, and the other only `HEAD`.

**Why the mount's mend does not reach it.** That swaps in a version of the index which has the commit's tree. Here no device ever saved one, nor the commit's working files, since the `put` came after the branch was left.
Both would have to be built from git's objects and packs, which is a checkout over the user's files. That was judged less safe than the bug, and was not built. The commit itself stays in the repository.

**Test.** Its script.

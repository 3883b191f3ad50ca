# An old copy of git's index came back, and unstaged work

**Found by** the tester of the fixes for git.

**Symptom.** A conflict copy of the index was left from work apart. A `git reset --soft` that came by `put` moved the branch back to that copy's commit, and the mount swapped the copy in.

**Cause.** The [tag of an index](stash-pop-apart-reverts-commit.md) named a branch and a commit, and so matched every later visit to that commit. Only the mount renews a tag.

**Fix.** The tag also covers the mtime of the branch's file.

**Test.** `TestOldCopyOfTheIndexStaysAsideWhenItsCommitReturns`.

**Left.** If `put` brings a switch to a branch that has not moved since the copy was made, and the index has no new tree, the copy still comes back. The other index becomes the copy.

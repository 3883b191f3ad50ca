# A checkout made apart had the next commit undo one

**Found by** the tester of the fixes for git.

**Symptom.** One device committed to `topic` and went back to `main`. The other, apart, only checked out `topic`. The next commit deleted the first one's file.

**Cause.** `HEAD` came from one device and the branch from the other, and [the index that goes with both](stash-pop-apart-reverts-commit.md) was on neither side of the conflict, but in history.

**Fix.** While the conflict is fresh, history is searched too. The tag is not enough there: git writes the next branch's index before it moves `HEAD`, and `git commit -a` moves the branch before
it writes the index. So the version must also have the tree of the commit, which is read from its loose object. The index that it displaces becomes a conflict copy.

**Test.** `TestIndexGoesWithABranchThatItsCommitterHasLeft`.

**Cost.** What the other device had staged is unstaged. It stays in the working tree.

**Left.** Nothing is swapped if the commit has been packed, if history lacks the version, or if the index's conflict copy is deleted before git runs. `git reset` mends those.

# A commit that left something staged was undone after a checkout apart

**Found by** the tester of the clients.

**Symptom.** One device had a file staged, ran `git commit other-file` on `main`, and checked out `topic`. The other, apart, checked out `main`. The next commit deleted
the first one's file. So it was after a fast-forward with something staged.

**Cause.** [The index from history](checkout-apart-reverts-commit.md) had to have the commit's tree, and here none ever had.

**Fix.** If none has, a version is picked by its place among those that a device tagged with that state of `HEAD`. The last may be the next branch's, so it is the one before.
Where there are only two, that one may be from before the commit. It is if git wrote the last before the branch moved, which its time tells. A lone version counts if it only got the tag.

**Wrong guess.** Always taking the middle one of three missed the fast-forward, and `git switch -c`, which writes no index.

**Test.** `TestIndexGoesWithACommitThatLeftSomethingStaged`.

**Cost.** If the branch was left with `git switch -c`, the last change to what was staged may be unstaged. It stays in the working tree.

**Left.** As before, nothing is swapped if the commit has been packed. A command that writes the index twice on its way off the branch would mislead this; none was seen to.

# A stash on one device made the next commit undo another's

**Symptom.** Found by the tester of the fixes for git. Apart, one device committed. The other ran `git stash; git stash pop`, gave up a commit, or left its branch and came back.
The next commit reverted the first.

**Cause.** Each leaves the index with a valid cached tree that differs from the last. That passed for a commit, and later saves inherited its stand. The index alone cannot tell these from a commit.

**Fix.** No save of the index on the mount passes for a commit any more. It stands a step after its predecessor. When git moves `HEAD`, or the branch that it names, the mount writes the index
again, standing at the present and tagged with that branch and commit. git writes the two in either order, and both work.

That settles the stash and the commit that was given up. It cannot settle leaving a branch and coming back, nor a switch that is followed by a commit elsewhere: which index is right depends on which `HEAD` and
which branch have won, and nobody knows that before the devices meet. So when a program opens an index whose tag is not `HEAD`'s, and a conflict copy has that tag, the two change places.
That is an ordinary save, so 0.2.0 shows the same folder.

**Tests.** `TestNextCommitKeepsWhatWasCommittedApart`, `TestIndexGoesWithTheBranchThatWasCheckedOutApart`.

**Not taken.** Giving an index its old stand back when `HEAD` returns is wrong if another device has seen the branch in between, and committed to it. Comparing trees instead of tags needs a reader of git's packs.

**Cost.** One more version for each commit or checkout, with no new content. A save of the index also reads `HEAD` and the branch.

**Left.** An index that `put` saves, or that of a repository with a reftable, still passes for a commit if it has another tree. One that 0.2.0 saves always does. `get` shows
the unswapped index until git has run on some mount.

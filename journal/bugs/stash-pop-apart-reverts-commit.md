# A stash on one device makes the next commit undo another's (open)

**Symptom.** Found by the tester of the fixes for git. Apart, one device committed. The other ran `git stash; git stash pop`, gave up a commit, or left its branch and came back.
The next commit reverted the first.

**Cause.** Each leaves the index with a valid cached tree that differs from the last. `index.step` takes that for a commit, and later saves inherit its stand.

**Not fixed.** No change was tried. The index alone cannot tell these from a commit. The design to try: give an index a commit's stand only when this device
has moved the branch that `HEAD` names, and otherwise that of `git add`. git writes the two in either order, so the index must be ranked again when the branch moves.

# A hook cannot copy a commit's message (open)

**Found by** the tester of the fixes to the mount. It came with f7cf8a78. 0.2.0 committed with the other device's message.

**Symptom.** Another device's `COMMIT_EDITMSG` arrives during a commit. A hook's `cp` says "replaced while being copied", and the commit fails.

**Cause,** read from the code and not confirmed. `stat` gives the folder's version, and `open` the program's own, with another inode number.

**Fix.** None has been tried: it was found too late for one to be tested.

**Test.** `test/known/testdata/hook-cannot-copy-commit-message.py`, expected to fail.

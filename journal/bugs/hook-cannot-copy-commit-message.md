# A hook cannot copy a commit's message

**Found by** the tester of the fixes to the mount. It came with f7cf8a78. 0.2.0 committed with the other device's message.

**Symptom.** Another device's `COMMIT_EDITMSG` arrives during a commit. A hook's `cp` says "replaced while being copied", and the commit fails.

**Cause.** `stat` gave the folder's version, and `open` the program's own, with another inode number.

**Fix.** The program's own version takes the number of the one that it stands in for.

**Test.** `TestCommitKeepsItsMessageWhileAnotherDeviceWritesOne`, whose hook now copies the message too.

**Left.** A `stat` of the name still gives the size and time of the folder's version.

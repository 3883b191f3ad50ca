# `put` of a packed branch hides its commit

**Symptom.** Found by the tester of the fixes for git. A packed repository was put, and another device committed on its mount. After a local commit, `git gc` and a second put,
the local commit was on no branch in the folder. It was still in the local copy.

**Cause.** `updateRefs` skips a ref whose file the copy never had, and the folder's file overrides `packed-refs`.

**Fix.** A ref of which the copy has had no file starts from what it was in the `packed-refs` that the copy last matched, which is read from history. The usual merge then has a base.
A branch that has moved gets a file even if the folder has none, since another device's commit may have yet to arrive. The same base serves a ref that a local commit has
unpacked, which used to replace a commit on this device's own mount with no copy. `packed-refs` is noted only once its refs are done.

**Test.** `TestPutOfAPackedBranchHidesNoCommit`.

**Not taken.** Just dropping the condition has an untouched branch pass for an edit. Noting each packed ref at `get` and `put` does nothing for copies that 0.2.0 has noted, and costs a record for each tag.

**Cost.** If this device no longer has that `packed-refs`, each branch that differs gives a conflict branch. Tags and remotes' branches get no new file, as on the mount.

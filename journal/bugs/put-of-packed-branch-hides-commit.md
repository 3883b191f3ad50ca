# `put` of a packed branch hides its commit (open)

**Symptom.** Found by the tester of the fixes for git. A packed repository was put, and another device committed on its mount. After a local commit, `git gc` and a second put,
the local commit was on no branch in the folder. It was still in the local copy.

**Cause.** `updateRefs` skips a ref whose file the copy never had, and the folder's file overrides `packed-refs`.

**Not fixed.** No change was tried. Just dropping that condition is wrong: with no note, an untouched branch passes for an edit and sets the folder's back,
and a commit made on this device's own mount is replaced with no copy. The design to try: note each packed ref at `get` and `put` as if it were a file, so that the usual merge has a base.

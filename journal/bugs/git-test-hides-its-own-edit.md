# A test of git's lock hid its own edit

**Symptom.** `TestAnotherDevicesGitLeavesTheLockAlone/renamed` failed about once in 50 runs. The second device seemed to have the old index after a sync.

**Cause.** It had the right bytes: their hash was that of the file which the test had prepared. That file was wrong. The test rewrote `f` with the same size in the same second as the commit, and then copied the index.
If a second began between the two, the copy was newer than the entry, so git trusted the entry and `git add` staged nothing. The same steps do that on a plain disk.

**Fix.** The edit has another size. The checks are unchanged.

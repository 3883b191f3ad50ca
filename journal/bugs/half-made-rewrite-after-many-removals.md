# A rewrite showed half made after many removals

**Symptom.** Found by the tester of the mount. After `rm out/*` of 100 files, the first to be written again showed half made on another
device.

**Cause.** The names that had just been left were a ring of 64.

**Fix.** They are a map that forgets by age, which also took over from a second one for unseen versions.

**Test.** `TestRewriteIsKnownAfterManyRemovals`.

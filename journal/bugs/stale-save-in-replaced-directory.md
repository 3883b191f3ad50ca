# A stale editor replaced an edit in a replaced directory

**Symptom.** Found by the tester of the mount. Another device put an edited copy of a directory in its place, and an editor's save of `d/f`
left no conflict copy.

**Cause.** The directory had a new id: see [stale-save-after-rename-elsewhere](stale-save-after-rename-elsewhere.md).

**Fix.** The same.

**Test.** `TestSightingsFollowTheFileAndThePath`.

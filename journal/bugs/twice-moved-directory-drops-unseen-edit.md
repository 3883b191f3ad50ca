# A directory that was set aside inside one that then moved lost an unread edit

**Found by** a model testing the fixes for stale saves.

**Symptom.** After `mv site old/`, a new `site`, `mv old older` and `rm -r older`, another device's file was only in history.

**Cause.** The record of the first move was filed under a path, which the second changed.

**Fix.** It is filed under its directory's id and its name. The invariant is that [a save replaces only what its process has read](../stale-saves.md#no-excuses).

**Test.** `TestWhatIsSetAsideIsJudgedAfterItsDirectoryHasMoved`.

# A slow copy back dropped an unread edit

**Found by** a model testing 0.3.0, in the area of the mount.

**Symptom.** After `rm -r`, a copy that came a minute or a restart later replaced the edit.

**Cause.** Vacancies were only in memory, and ended after a minute.

**Fix.** The debt is on record for as long as history has the version. So a name that is used again weeks later may get a spare copy. With history off the version still goes after 70 seconds or at a stop. The invariant is that [a save replaces only what its process has read](../stale-saves.md#no-excuses).

**Test.** `TestASaveInTwoHalvesSparesTheEditAcrossARestart`.

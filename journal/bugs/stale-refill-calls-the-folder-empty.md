# A device called the folder empty without having asked everyone

**Found by** a model testing on real processes.

**Symptom.** An emptied device that refilled from a stale member said "Safe to close the lid: the folder is empty".

**Cause.** The verdict went by its own count of files.

**Fix.** While a member is offline, it says that this device knows of no files, and that the member may have some. Closing the lid is still safe.

**Cost.** None.

**Test.** `TestVerdictNamesAnAbsentHolder`.

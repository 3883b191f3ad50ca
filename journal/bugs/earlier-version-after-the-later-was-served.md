# A device went back to an earlier version of a file that it had served

**Found by** the tester of the core, in three ways.

**Symptom.** A device's `store/` was put back from before a synced save. The only member in reach had that save's header but not its content, and the device then served the version before it. It also did so when the current version was damaged and the index had been rebuilt, or the device had been killed within 15 s of the save.

**Cause.** A file's last whole version stands in while its successor is only on members that are away. That is meant for a successor that has never been here. Neither the old store nor the rebuilt index knew that it had. After the kill the cause was another: the firm mark had not reached a segment, so the save passed for one that was never synced.

**Fix.** Nothing stands in for an edit that the device wrote itself, that is damaged here, or that the file `synced` named when the store was found to be old. That last set is kept in the file `before`, since the refill ends the evidence. The earlier version is still kept, and `export` still writes it and says that it is old.
A start also takes the firm marks of such saves from `synced`, which has them within a second.

**Not chosen.** Letting go of the earlier version, which needs no new file. It may be the last one that anybody can read.

**Left.** A home that is put back whole has no record of what it had read of other devices' saves, and works on what it has.

**Cost.** After a store is put back, a file whose current version is only on absent members gives an error, even if only its header had ever come.

**Test.** `TestRestoredDiskServesNothingOlderThanItHasServed`, `TestRebuiltIndexServesNothingInPlaceOfADamagedVersion`, `TestKillAndDamageDoNotTakeBackASyncedSave`.

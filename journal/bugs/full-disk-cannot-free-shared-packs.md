# Deleting small files on a full disk freed nothing

**Found by** the tester of disks.

**Symptom.** Every second one of 50 photos was deleted on a full disk. Nothing came free, and saves went on failing.

**Cause.** A pack was deleted only after all its live chunks had been copied, and there was no room for those. A pack with less than a quarter unused was not taken at all.

**Fix.** A full disk copies from the end of the pack. When it runs out of room it commits, and cuts off what it has passed. So room for one chunk is enough, and the reserve now has that.
While it is still short of a pack's worth of room, it also takes the four packs that waste the most, down to 64 KiB each.

Punching holes would have needed no copy. But a hole reads as a flaw to whatever lists a pack afresh, as 0.2.0 does, and not every file system has them. A shorter pack is a sound one.

**Not covered.** A disk that was already full before the upgrade has the smaller reserve, which may be too small for a large chunk.

**Cost.** The reserve is 120 KiB larger. Chunks that are moved on a full disk lie in reverse order, and each step takes two syncs.

**Test.** `TestFullDiskFreesPartOfAPack`, `TestPowerCutWhileAFullDiskFreesLosesNoChunk`.

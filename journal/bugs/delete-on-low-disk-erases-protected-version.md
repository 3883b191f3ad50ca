# Deleting a file on a low disk erased the version that a thief had overwritten

**Found by** the tester of the fixes to copies.

**Symptom.** With under a twentieth of the disk free, deleting a thief's junk also erased the last copy of the good version. A save that deletes first, as git's does, erased its file's history.

**Cause.** [An earlier fix](delete-on-full-disk-frees-nothing.md) purged all the past of a deleted file, whoever had written or replaced it, and as soon as the disk was within its margin.

**Fix.** Only the earlier versions that this device both wrote and replaced go along, and only if the disk is full or has no room to write the file again. Asking for a full disk alone was the other way, but a disk counts as full only once a write has failed.

**Cost.** Deleting a file that another device has edited may free little until `history --purge`.

**Test.** `TestDeletionOnATightDiskLeavesWhatAThiefReplaced`, `TestSaveThatDeletesFirstKeepsEarlierVersionsOnALowDisk`.

# A return brought back a file that had been deleted

This page is as of 0.2.1. [Local links](../local-links.md) says what format 4 has changed.

**Found by** the tester of the fixes to joining again.

**Symptom.** A laptop was killed within seconds of a synced save of over 1 MiB. The file was deleted, purged and forgotten by a checkpoint. The laptop joined again, and the file was back.

**Cause.** The fix of [a save that 0.1.1 had given up](join-again-loses-save-given-up-by-0.1.1.md) brings back a forgotten save that the device did not know to be synced. That knowledge reaches the disk late, or the device never.

**Fix.** Only format 2 forgot such saves, and it never heard of one that a later release wrote. So the first start notes all that the index has, in a small file, and the rule applies only to those versions.

**Test.** `TestDeletedSaveStaysAwayThoughItsAuthorNeverHeardThatItWasSynced`. The test of the rule now takes that file away, as a home of format 2 has none.

**Not taken.** Checkpoints of both formats look alike, and a later one takes the place of an earlier. Segments look alike too.

**Left.** A device that last ran 0.2.0 has no such file, and still brings the save back. A script shows it. A file that must be deleted twice is the lesser fault.

# A restored home leaves synced commits in a conflict copy of a log

**Found by** the tester of the fixes to databases. 0.2.0 has it too.

**Symptom.** After a backup, a device commits to a log and syncs. It is restored, commits and checkpoints offline, and meets the other. The synced rows are in no database, and no pair is rescued: 12 of 72 pairs of changes.

**Cause.** `isFolded` took any later save of the database by a log's author for its checkpoint, and a restored home is the author of versions that it lacks.

**Fix.** That holds only on one chain. Otherwise the database must have the log's pages.

**Cost.** The conflict copy of a log that was continued after a restart may now be saved as a spare pair.

**Left.** If either is not on this disk, the log passes for folded, and stays a conflict copy until a device that has both lists it.

**Test.** `TestRestoredHomesCheckpointStrandsNoSyncedLog`.

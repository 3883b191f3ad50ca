# A rescue's checkpoint broke a sound repository

**Found by** a model testing 0.4.0, with three scripts.

**Symptom.** Two devices synced a commit that the hubs did not keep, signed a checkpoint, and were lost. After the rescue the desktop's own repository was broken. A lone machine's never went back to the state that was kept, and refused a restore.
An undo neither brought back nor named the files that a thief had deleted and purged.

**Cause.** The taker adopted an inventory's checkpoints first, and as a member's word.

**Fix.** [Rules 1 to 6](../rescue-and-checkpoints.md#the-rules). A restore is let into a unit that is not whole.

**Cost.** A member shows its earlier folder for as long as a file is unheld and another member or a keeper has yet to answer. No checkpoint is made meanwhile. The root record has two more sets.

**Test.** `TestARescuesCheckpointBreaksNoRepository`, `TestAMemberShowsWhatItHadUntilAllHaveAnsweredForACheckpoint`, `TestALoneMachineGoesBackToWhatWasKeptBeforeACheckpoint` and `TestWhatAThiefHasPurgedIsInARescuedMachinesHistory` in `internal/replica`, and the scene `mishap-trip`.

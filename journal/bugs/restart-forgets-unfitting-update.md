# After a restart, `status` said safe while an update that did not fit had one copy

**Found by** the tester of the fixes to copies.

**Symptom.** With the author off, a restart turned "Not synced" into "Safe to close the lid". Only a note said "Not shown yet".

**Cause.** Only a fetch found that a version did not fit, and none begins without a holder in reach.

**Fix.** `Status` also compares the waiting saves that nobody offers with the room on the disk.

**Cost.** It goes by the whole size, so it may name an edit whose new chunks alone would fit. That edit has one copy all the same.

**Test.** `TestUpdateThatDoesNotFitIsNamedAfterARestart`.

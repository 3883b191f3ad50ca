# Restore brought back another file's bytes

**Symptom.** Found by the tester of commands. After `mv report archive` and a new `report`, restoring `report` gave bytes that
were only ever saved as `archive`.

**Cause.** `Plan.Restore` took the newest of all that `history` lists.

**Fix.** `Plan.earlier` leaves out files that have moved on, and puts first the file that is there or was deleted last. If nothing
is left, it refuses.

**Test.** `TestRestoreTakesNothingFromAFileThatHasMovedOn`. `TestRestoreGoesBackToADeletedFileOfTheName` keeps the way back after
a save by delete and create.

**A wrong step.** The first form took the deleted file's last edit, and so lost a later `chmod`. The checker of histories found
that, and `TestDeletedFileComesBackWithItsLastMode` keeps it fixed.

# A full disk made files that had yet to come back "not found"

**Found by** the tester of upgrades.

**Symptom.** With 300 kB free, a new circle listed a third of its folder, denied the rest, and `get /` exited with 0.

**Cause.** Doubt ended after one try to bring the files back, so that the user could delete.

**Fix.** Only the waiting ends then. A name that is absent, and a listing, stay in doubt until all is back.

**Cost.** In that state a file can be read or deleted by its name, but no directory can be listed.

**Test.** `TestFullDiskDeniesNoFileThatHasYetToComeBack`.

# A restored admin home could not evict

**Symptom.** Found by the tester of the operator's tools. A backup that drops empty folders lost `ledger/`. `evict`, `refill` and `restore-shares` then failed.

**Cause.** Only the home's creation made that folder.

**Fix.** Opening the home makes it.

**Test.** `TestAHomeRestoredWithoutEmptyFoldersEvicts`.

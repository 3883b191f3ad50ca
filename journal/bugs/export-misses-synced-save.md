# Export wrote the version before a synced save

**Found by** the tester of upgrades, and by the tester who checked a record of requests.

**Symptom.** A device's index was saved while an edit was on its way. The rest came, and the device was killed. `export` wrote the earlier version, and exited with 0.

**Cause.** A start only queues such a version to be looked at, and `export` runs no jobs.

**Fix.** A salvaged replica walks the content of what it shows or waits for, and does not hold, before it answers.

**Test.** `TestSalvageFindsContentThatCameAfterTheIndexWasSaved`. Its first form passed on the old code, since it read the tree and not what `Earlier` serves.

# A change to a full membership log cost each keeper half a second

**Found by** a model testing 0.4.0.

**Symptom.** One join and one eviction cost a hub 14 ms of CPU in a new circle, and 500 ms once its log had 840 records.

**Cause.** For each eviction in the log, a summary read the whole log to find the members that it waits for, and so did the list of members that are unaware.

**Fix.** Each reads the log once (`Log.NotAfter`). The two now cost 65 ms there. These figures are from one run of each.

**Test.** `TestASummaryReadsTheLogOnceForAllItsEvictions`.

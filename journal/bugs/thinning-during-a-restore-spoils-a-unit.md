# Thinning during a restore or an undo spoilt a unit

**Symptom.** Seen by a model testing the fix that takes a unit back whole. A stolen device moved a busy repository to the trash, and in about one run of five the undo called it `beyond-history`, though history had all of it.
The test then showed worse, which no real process has shown: a restore that brought the unit back without one file.

**Cause.** `stateAt` pauses, and history may be thinned meanwhile. In its first pass it gave up on meeting any expired version, needed or not. In its second it did not notice one.

**Fix.** A state counts only if none of the unit's versions expired while it was read. Otherwise it is read again, and an expired version is weighed as any stub is.

**Test.** `TestAUnitGoesBackWholeThoughHistoryIsThinnedMeanwhile` expires a version at each pause in turn. Before the fix, 15 pauses gave a refusal and 4 a torn unit.

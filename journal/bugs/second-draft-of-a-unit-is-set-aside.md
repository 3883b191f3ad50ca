# After a kill, a unit's second draft was set aside

**Symptom.** Found by a model testing the fixes to stale saves: `TestAKillLeavesTheLogsOfAUnitWhereItsProgramFindsThem` failed about every other run. Of a LevelDB store's two open logs, one got its last writes back, and the other's went beside the unit. The program of 0.3.0 fails it too.

**Cause.** The start after the kill gave the device a new writer, as a restored home gets. Saving the first draft put that writer in the unit's line. The footing knew only the device's first writer, so it took that change for another device's, and the second draft for outdated. Why some starts draw a new writer and others do not was not traced.

**Fix.** A device's own changes never move its footing, under any of its writers. They share two bytes, so one other device in 65,536 passes for this one in a given unit, and its change then does not set a draft aside.

**Test.** `TestADevicesOwnChangesKeepItsFootingInAnyLife`.

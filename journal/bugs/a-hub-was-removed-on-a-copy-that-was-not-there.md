# A hub was removed on a copy that was not there

**Found by** a model testing 0.4.0, with `hubs-remove-takes-a-distant-hub-for-stopped`, `hubs-remove-counts-a-dead-keepers-copy` and `hubs-remove-lets-missed-deposits-go`. Two like cases were found by reading: hubs that leave together, and one that only the admin cannot reach.

**Symptom.** `admin hubs remove` exited 0, and a deposited file was on no listed hub.

**Cause.** A round that ended 2 s after the second answer made a late hub a stopped one. A keeper's word counted after it had died. A book whose bytes were all missed counted as empty.

**Fix and cost.** See [when a hub may be removed](../removing-a-hub.md).

**Test.** `TestADistantHubIsNotTakenForStopped`, `TestADeadKeepersCopyLetsNoHubGo`, `TestAHubThatMissesItsPacksIsNotRemoved`, `TestHubsThatLeaveTogetherDoNotVouchForEachOther`, `TestAHubThatOnlyTheAdminCannotReachIsNotTakenForStopped` and `TestABusyHubIsRemoved`.

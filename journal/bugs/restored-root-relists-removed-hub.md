# A restored root home listed a removed hub again

**Found by** the tester of hubs. A hub was removed under 0.1.0. After the upgrade the root home was restored from before that, and `hubs add` was run while the hubs were down. The removed hub was back, with its old key.

**Cause.** 0.1.0 left no notice of a removal. Its list was the only trace, and lost to the restored home's list of the same serial.

**Fix.** A hub enters such a list in the register. If the noticed changes began from an earlier list, whatever it lacks and they did not add counts as retired, and the root home amends its list as for any removal.

**Test.** `TestARemovalThatLeftNoNoticeOutlastsARestoredRoot`.

**Left.** A hub that has seen a change since 0.1.0 enters nothing. That change's list lacks the removed hub, and prevails unless the restored home signs as many lists before it reaches a hub.

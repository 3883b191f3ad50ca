# A late upgrade brought back a bundle that had a database

**Found** by a model testing 0.3.0.

**Symptom.** Two devices of 0.2.1 were level. One was upgraded, deleted a photo library and added to another. When the second was upgraded, the first library came back, and the other got a conflict copy.

**Cause.** Each device copies a unit to the same state, but then folded the database's log as a change of its own. So the two had forked before anyone did anything.

**Fix.** A fold in the device's own copy leads to a state that is named by the one before and by the change. Any device with the same files gets there too, and so is merely behind.
In a unit the folded database is no carrier, since one has no stamp, and would be rescued as a file that the heir never had.

**Not taken.** Folding before the copy would have moved the files' layer inside the replica's start. Using the upgrade's own writer would have cost the first run its tag after two folds, and any other state would then have passed for an earlier one.

**Left.** A unit still forks if it has more than six logs, or if one device was upgraded by 0.3.0.

**A deleted unit still came back,** with or without a log. The second device heard of the first's copy before its deletion, and ended that for its own equal copy. An ended directory is nobody's heir.
Now a device that shows the deletion drops any unchanged copy of a state from which that has come, unless a move is in play (`deletedAs`).

**Tests.** `TestALateUpgradeOfAUnitWithALogIsMerelyBehind` and `TestALateUpgradeBringsNoDeletedUnitBack`.

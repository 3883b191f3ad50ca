# A thief could empty history in two ways

**Symptom.** Found by reading. Deleting everything from the device that had written it left 4 GiB restorable. And in
a folder unchanged for 30 days, one forged header removed a file and its history at once.

**Cause.** The size bound spared only versions that had changed hands. And the tree's clock was set only when a
version was shown, so one that took effect unshown was dated by the last change before it, at run time and again at
each start.

**What let it in.** The first was written down as a limit. The tree's own tests set its clock before every call,
which the replica did not.

**Fix and test.** See [history](../history.md) for the first. The clock is now set as a version arrives, headers get
a mark with that time, and a start replays versions in the order of their marks.
`TestThiefCannotFlushWhatTheStolenDeviceWrote` and `TestHistoryAgesFromTheDeletion` hold it.

# An upgrade on a full disk broke local clones

**Found by** a model testing the operator's tools in 0.3.0.

**Symptom.** Once there was room, the hard-linked objects of a local `git clone` vanished, while `verify` passed.

**Cause.** The split of the links failed, and the units were adopted all the same. A unit's state counted one name of each linked file. The late split was parked as another device's change, so the copy lacked the other names.

**Fix.** A unit has the same state before and after a split: it counts every name, and a carrier of what a name shows already is not parked. No unit is copied while the split fails. Refusing to start was the other way, but a device with a full disk must still hear of evictions and delete files. A clone that 0.3.0 has broken is not mended: its objects are in history, and in the repository that it was cloned from.

**Test.** `TestAnUpgradeOnAFullDiskHidesNoCommitAndNoLink`.

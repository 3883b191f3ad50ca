# An eviction waited a minute for a busy disk

**Symptom.** In [a tenth of the fleet](../where-the-time-goes.md#a-tenth-on-one-machine), *agreed* failed 356 times: a device that had just started took 61 to 89 s to have its circle's log.

**Cause.** It had the records after 11 s. It wrote the log's three copies in turn, with six syncs, on a disk where each took 8 s. Meanwhile it dialled its depots some 25 times.

**Fix.** The copies are synced together, and then their directories. A full disk still takes them in turn. A device that is told that its log is old waits for the write.

**Tests.** `TestARemovalWaitsForTheDiskTwice` and `TestAPowerCutLeavesEachCopyOldOrNew` in `storage/sidecar`, and `TestADeviceCallsNoDepotAgainWhileItWritesAnEviction` in `shell/device`.

# A refused file kept the depot full

**Found by** a model testing 0.3.0's depot.

**How it showed.** The start of a file that was too large for the hub stayed for a week, and a save of 20 bytes was refused.

**Cause.** Chunks that no parcel lists went only by age, and devices counted them as used.

**Fix.** Those of an upload that has stopped give way to any other, listings leave them out, and the bulk lane stops short of the last room on the disk. Invariant: what was never promised keeps nothing out for long. In a full depot an upload may have to start afresh. See [how a depot empties](../depot-empties.md).

**Test.** `TestAFileThatTheDiskCannotHoldLeavesRoom`, `TestAnUploadThatHasStoppedGivesUpItsQuota`.

# A full XFS stopped a start and a lock

**Found by** a model testing access to one's data in 0.3.0.

**Symptom.** `lock` ended the device, which could not start while the disk was full, and then started unlocked.

**Cause.** Each start and lock makes a new socket, and XFS makes no file without free blocks.

**Fix.** The reserve lends the room, and takes it back. If it has none, the device still stops, but its service [starts locked](../locks-that-last.md).

**Test.** `TestADeviceLocksAndStartsOnAFullXFS`.

# An append that failed on a full disk made a version

Found by a model testing full disks. In a unit it gave a conflict with another device's work, though no program had changed anything.

**Cause.** A write that cannot be drafted fails, and an append is then cut off again. But the file stayed marked as changed, with a new time, and was saved once there was room.

**Fix.** If that append was its only change, the file is as it was saved: it has its old time, and no draft.

**Left.** A failed write over existing bytes is not taken back, and may be saved. A plain disk allows that too.

**Test.** `TestAnAppendThatFailsOnAFullDiskChangesNothing`.

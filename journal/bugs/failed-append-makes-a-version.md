# An append that failed on a full disk made a version

Found by a model testing full disks. In a unit it gave a conflict with another device's work, though no program had changed anything.

**Cause.** A write that cannot be drafted fails, and an append is then cut off again. But the file stayed marked as changed, with a new time, and was saved once there was room.

**Fix.** If that append was its only change, the file is as it was saved: it has its old time, and no draft.

**A second case.** The fix passed over a file that was open to read too, since that can be mapped. The last outside check failed four runs on it: the old text took the name from another device's edit. A write through a mapping marks the file as changed when it arrives, so the exception has gone.

**Left.** A failed write over existing bytes is not taken back, and may be saved. A plain disk allows that too.

**Test.** `TestAnAppendThatFailsOnAFullDiskChangesNothing`.

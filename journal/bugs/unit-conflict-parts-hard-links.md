# A conflict parted the hard links in a unit

**Found by** a model, on real processes.

**Symptom.** After a conflict, a write to one name missed the other.

**Cause.** A copy dropped each file's inode, so that a write to one side would not reach the other.

**Fix.** Each copy gives its linked files a new inode of their own, whichever upgraded device makes it. A copy that 0.3.0 makes still parts them. Links that were parted earlier stay apart.

**Test.** `TestHardLinksOutliveAUnitsConflict`.

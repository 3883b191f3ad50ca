# A stale save was compared with only the last change

**Found by** a model testing the mount.

**Symptom.** An old copy replaced a chapter, because the last edit had only removed a line that the copy never had.

**Cause.** One earlier version was presumed, and the copy seemed to contain the change from that.

**Fix.** The save must also be nearer to the current version than to any in history. If one is not on the disk, or they come to over 64 MiB, a copy is made. The invariant is that [a save replaces only what its process has read](../stale-saves.md#no-excuses).

**Test.** `TestACopyFromBeforeSeveralEditsSparesThem`.

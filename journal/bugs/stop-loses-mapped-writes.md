# A clean stop lost what was written through a mapping

**Symptom.** Found by the tester of the mount. A stop exited 0, and 4 to 8 MiB were gone for good.

**Cause.** As in [sync-misses-mapped-writes](sync-misses-mapped-writes.md). The mount then refused the pages that were still on their way.

**Fix.** The same.

**Test.** `TestSyncAndStopSaveMappedWrites`.

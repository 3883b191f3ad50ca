# `sync` ended before a cache had fetched what was moved into a pin

**Found by** the tester of disks.

**Symptom.** It said that everything was synced, and the pinned files were not on the laptop. The same happened after a holder was evicted.

**Cause.** It waited only for what was already wanted. The versions were parked until the cache's job had looked at them.

**Fix.** It also waits while any parked version of its own moment may be pinned, or has fewer than two other holders. Waiting until all pins are sorted would never end while others keep saving.

**Test.** `TestSyncWaitsForWhatACacheHasComeToNeed`.

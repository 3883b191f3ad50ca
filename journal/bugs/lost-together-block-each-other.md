# Two devices that were lost together blocked each other's eviction

**Symptom.** `evict-in-a-blackout.json` left 156 of 240 evictions undone.

**Cause.** After the hubs lose their disks, a name is refused until every other member has connected. Neither lost device ever does.

**Fix.** [Their names are taken together](../names-after-a-blackout.md).

**Test.** `TestDevicesThatAreLostTogetherInABlackoutAreEvictedTogether`, and the three beside it for what must still be refused.

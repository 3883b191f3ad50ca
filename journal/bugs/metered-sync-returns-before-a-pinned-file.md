# `sync` on a metered link returned before a new file under a pin had come

**Found by** a model testing the fix of [new repositories under a pin](metered-pin-misses-new-repository.md). The fault is older than that fix.

**Symptom.** Another device saved a file in a pinned directory, and `sync` ran at once. It exited 0 and said that a file was yet to be fetched, ten times in ten. A device that then went offline could not read it.

**Cause.** The pins sort new versions 200 ms after they come, and until then a metered link does not fetch them. Only on a cache did `sync` wait for that.

**Fix.** On a metered link it waits too, for the versions that the members have reported.

**Cost.** Up to 200 ms for such a `sync`, on a device with pins.

**Not covered.** Between the sort and the request for what waits to get a pinned name, the lock is let go, so a `sync` could still end there. That was read, and not seen.

**Test.** `TestSyncOnAMeteredLinkBringsANewFileUnderAPin`.

# One bad chunk on a tight disk cost the whole copy

**Found by** the tester of disks.

**Symptom.** With under 5% of the disk free, `verify` could not repair 60 KB, and the device then threw away the other 90 MB. The other copy had a flaw too, so the file was lost.

**Cause.** A repair was a fetch like any other, and so did not fit. The collector frees the chunks of what does not fit.

**Fix.** The collector leaves a damaged version's chunks alone. The repair of a current version may take half of what is free. The refill of an erased store is no repair, or it would fill a small disk.

The same loss had a second way, with room to spare. If the bad chunk is a list, the collector cannot see the chunks under it, and took them. Now nothing is collected while a damaged file lacks a list, unless the disk is full.

**Cost.** A file that has lost a list on every member holds up collection, until it is saved again, restored or deleted, or the disk is full. `sync` and `status` name it.

**Test.** `TestDamagedCopyOnATightDiskIsKeptAndMended`, `TestChunksUnderADamagedListAreKept`.

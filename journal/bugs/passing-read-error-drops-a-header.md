# A read error that passed cost a save

**Found by** the tester of the core, once in 136 runs of faults under load. It has no script: 27 directed runs did not repeat it.

**Symptom.** Some of each device's reads failed for a few seconds, and one device rebuilt its index meanwhile. A write that it had confirmed as saved was gone, with no byte changed on the disk,
and `verify` was clean. In another run a device served the version before its own synced save.

**Cause.** This was read from the code, and not confirmed on the run. A segment that fails is read again block by block, and each block had one try. One that failed was zeroed, its headers
were taken for damaged, and the segment was soon written again without them. [The earlier fix](passing-read-error-drops-last-copy.md) had named this gap.

**Fix.** The blocks that fail are read again for as long as any of them comes back, and are given up after three passes in which none does. Every reader of the home shares that code.
Those passes take no time, so an outage that began midway, or found part of the file in the kernel's cache, outlasted them. So before the last pass the cache is dropped, and a block that had been
given is read again. If none comes, the disk is away: the read fails and the device stops, as it does if no block of a segment can be read.

**Not taken.** A pause between the passes. Any pause is shorter than some outage, and each read of a sector that is really bad would pay it.

**Resealing.** One block can fail for a while as the others work, and an earlier tenure's segment may have the only copy of a save. So `reseal` leaves such a segment, notes it in a file beside it, and fails.
It gives the block up at the next try. Never giving up would leave wraps for an evicted device, so a sector that is really bad stops the device once.
On btrfs with a rotten block, a device that had joined again stopped once, and then had all of its 20 unsynced files.
An export goes on at the first try: it writes nothing to the disk, so it loses nothing and could leave no note.

**Cost.** A sector that is really bad is tried at least three times, and a disk may take seconds over each.

**Tests.** `TestSalvageGivesUpOnlyBlocksThatKeepFailing` and `TestSalvageTakesNoOutageForDamage`.

# A read error that passed cost a save

**Found by** the tester of the core, once in 136 runs of faults under load. It has no script: 27 directed runs did not repeat it.

**Symptom.** Some of each device's reads failed for a few seconds, and one device rebuilt its index meanwhile. A write that it had confirmed as saved was gone, with no byte changed on the disk,
and `verify` was clean. In another run a device served the version before its own synced save.

**Cause.** This was read from the code, and not confirmed on the run. A segment that fails is read again block by block, and each block had one try. One that failed was zeroed, its headers
were taken for damaged, and the segment was soon written again without them. [The earlier fix](passing-read-error-drops-last-copy.md) had named this gap.

**Fix.** The blocks that fail are read again for as long as any of them comes back, and are given up after three passes in which none does. Every reader of the home shares that code.

**Left.** An outage that begins midway through a segment's blocks, and outlasts those passes, still looks like damage.

**Cost.** A sector that is really bad is tried at least three times, and a disk may take seconds over each.

**Test.** `TestSalvageGivesUpOnlyBlocksThatKeepFailing`.

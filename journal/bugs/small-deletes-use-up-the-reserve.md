# Small deletions use up the reserve

**Found by** the tester who checked a record of requests.

**Symptom.** On a full disk, another program took what was free twice a second. After some 300 single deletions the rest were refused, and so was that of a large file once the program had stopped. The eviction's part of the reserve was kept.

**Cause.** `Reserve.ForDeletion` takes back what it gave up only if the write fails. In one traced run, moving chunks out of packs (`Chunks.evacuate`) gave up 687 KB, the deletions 135 KB, and the watermark 75 KB.

A refill takes all that the reserve lacks or nothing, so the room that the packs gave back went to the other program.

**Fix.** Moving chunks repays the reserve after each chunk and each pack. The watermark only replaces a file, and takes its room back at once too.
The tester's script had 194 of 500 deletions refused before, and none in two runs after, with three quarters of the room for deletions left.

**Tests.** `TestFullDiskRepaysTheReserveAsItFrees` and `TestReplacementTakesBackTheReserve`.

**Wrong guess.** That the watermark was the main cause. With only that mended, as many deletions were refused.

**Cost.** A few more calls of `fallocate` for each chunk that a full disk moves. A deletion's own record still takes room, and the other program can take the up to 8 KiB that are given up with it.

# Small deletions use up the reserve (open)

**Found by** the tester who checked a record of requests.

**Symptom.** On a full disk, another program took what was free twice a second. After some 300 single deletions the rest were refused, and so was that of a large file once the program had stopped. The eviction's part of the reserve was kept.

**Cause.** `Reserve.ForDeletion` takes back what it gave up only if the write fails. In one traced run, moving chunks out of packs (`Chunks.evacuate`) gave up 687 KB, the deletions 135 KB, and the watermark 75 KB.

**Mended.** The watermark only replaces a file, and now takes its room back at once. `TestReplacementTakesBackTheReserve` shows it.

**Wrong guess.** That the watermark was the main cause. With it mended, nearly 200 of 500 deletions are still refused, and the large one was in one run of two.

**Not tried.** Having `evacuate` take back the room that each shortened or removed pack frees, as a rewrap does with its old segment.

# A copy larger than the disk failed

**Found by** the tester of the mount's fixes.

**Symptom.** `cp -r` of 200 MB onto a disk of 150 MB failed for 27 files, and sent none of the rest.

**Cause.** A cache cannot drop held files, and a hold had no bound.

**Fix.** A hold ends at 32 MiB, and the rest of that copy is not held, except the temporary copies of ignored files. The cost: a larger project sends what comes before rules that arrive after that point. A single held file still needs room twice, and so does a copy onto a disk with less than about 64 MiB free.

**Test.** `TestLargeCopyIsHeldNoFurther`.

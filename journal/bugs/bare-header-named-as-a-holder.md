# A member with only a header was named as a holder

**Found by** the simulator, with seeds 920004636 and 920008384 on 29f15d9, in a sweep of 12,000.

**Symptom.** A save was called synced on three members, and one of them could show neither it nor what had replaced it. The other two could, so nothing was at risk.

**Cause.** A checkpoint had removed the version while its save was still waited for. Its replacer was then forgotten, and every member with the header counted.

**Fix.** For such a version a peer counts if it has the content, or every header under a checkpoint that removes it.

**Test.** `TestBareHeaderIsNoCopyOfWhatACheckpointHasRemoved`.

# A passing read error erased deposits

**Found by** a model testing the depot after 0.3.0.

**How it showed.** Three seconds of EIO at a personal hub lost every deposit that was being collected.

**Cause.** Unreadable blocks read as zeros, which were taken for damage and written off. Two more places had the mistake: compaction copied the zeros and freed the original, and a book that read as zeros was replaced by an empty one.

**Fix.** Missed bytes are read again, compaction moves only what passes its checksum, and a book or journal of which nothing can be read is an error. If such a file stays so, the operator must remove it. See [what a depot misses](../depot-missed.md).

**Test.** `TestReadsThatFailForAWhileLoseNothing`, `TestWhatAStoreGivesBackIsTakenBack`.

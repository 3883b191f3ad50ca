# A large `put` filled a cache's small disk

**Symptom.** `put` of a tree that is larger than the disk failed with "no space left", where it should wait for the peers. Nothing was lost. Its test failed half of its runs with ten at once, and none on 0.3.1.

**Cause.** A writer waits for room by what has been written. Large files had come to go in batches, whose chunks are not counted until they are written. That is inferred from the fix, and was not traced.

**Fix.** On a cache, a batch writes each chunk at once. The cost in speed is not measured.

**Test.** `TestASmallDiskWritesMoreThanItHolds`, which then passed 20 runs of 20 in the same way.

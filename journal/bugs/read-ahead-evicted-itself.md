# Read-ahead threw away chunks that had not been read yet

**Symptom.** On a busy machine `TestSequentialReadFetchesEachChunkOnce` failed 3 runs in 600, with up to half as many
bytes again fetched as the file has. The bytes returned were right.

**Cause.** The reader trimmed its cache by a count. A read-ahead goroutine that had yet to run still held chunks that
the caller had passed, so newer chunks went in their place, and those were the ones about to be read.

**What let it in.** On a quiet machine that goroutine finishes long before its chunks are the oldest.

**Fix and test.** Only chunks outside the newest are dropped, and one in use simply waits for the next trim.
`TestChunksStillInUseDoNotEvictReadAhead` failed before that, and the first test then passed 1,800 runs of 1,800.

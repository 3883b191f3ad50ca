# The search for damage missed two kinds of version

**Symptom.** Found by reading, and confirmed by tests. A device counted itself as a copy of a large file, and told its peers so, while it lacked a chunk that it had
itself dropped as damaged. Reading the file failed, and started no repair.

**Cause.** After a chunk is dropped, one search walks the whole versions that have a record, and then restarts the fetches. That left out:

- a version whose envelope was damaged too. When a peer sent the envelope again, it was vouched for as it stood. `verify` meets the two faults in just that order.
- a fetch that had passed the chunk, and ended during the walk, while the lock was let go.

**What let it in.** The simulator's files are small, so their chunks come again with the envelope, and nothing arrives there during a search.

**Fix and tests.** A version is walked again when its envelope comes back (`TestEnvelopeThatComesBackDoesNotVouchForLostChunks`). The fetches are restarted in the
same hold of the lock that lists the whole versions (`TestFetchThatEndsDuringASearchForDamageIsSearchedToo`).

# An eviction could be kept waiting by records that count for nothing

**Symptom.** Found by reading. Anyone who knew a circle's id, as a thief does, could offer a hub or device megabytes
of forged records on many connections.

**Cause.** They were checked under the lock that an eviction needs: the room's on a hub, the gate on a device. On a
hub, the link from another hub waits for the same lock, with other circles' records behind it.

**What let it in.** Limits covered how many records are kept, and not how many are examined.

**Fix and test.** Records are checked first, and the lock is taken only to adopt the result.
`TestEvictionDoesNotQueueBehindAStrangersRecords` holds it on a device, and `TestARoomJudgesAgainIfItsLogMoves` the
retry on a hub.

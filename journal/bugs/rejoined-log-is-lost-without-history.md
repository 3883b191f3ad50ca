# With history off, a log that comes back at a join loses its database

**Found by** the tester of the fixes to databases. It came with ec61a276, which stays, since without it such a log corrupted the circle's database.

**Symptom.** A laptop commits offline, is evicted and joins again. Its program opens the database by name and commits. The log stays as a conflict copy, and the version that it is for is gone.

**Cause.** Only a listing made the rescued pair, and nothing keeps the tied version until then.

**Fix.** The device makes the pair as soon as it has brought the log back.

**Left.** If it is killed in between, a listing makes the pair as before. The tied version may be [gone before the join](rejoined-log-of-changed-database-is-lost.md).

**Test.** `TestLogThatComesBackAtAJoinGetsItsDatabaseUnlisted`.

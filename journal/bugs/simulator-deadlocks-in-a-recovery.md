# The simulator deadlocked inside a recovery

**Found by** seed 8590059514, and traced by a model testing 0.3.0. Seed 9200016805 met it once `recover` took removed devices' checkpoints.

**Symptom.** A call into the replica never returned.

**Cause.** Taking a checkpoint commits the store. The simulator ran the commit job inside that fsync, on the same goroutine, where it waited for the lock. Real jobs have goroutines of their own.

**Fix.** A recovery claims the store during its fsyncs, as the jobs do. No check changed.

**Test.** `TestSchedulesInWhichAParcelStayed`.

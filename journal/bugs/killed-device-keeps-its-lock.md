# A start just after a kill could find the home in use

**Found by** `TestKillWhileMountingEndsTheDevice`, which failed in 3 runs of 13 on a busy machine.

**Symptom.** `up` said that another lockbox was running, though that had been killed and waited for.

**Cause.** By reading: the device starts helpers while it mounts. Between its fork and its exec a child shares the lock, and it can outlive its parent by a moment.

**Fix.** The lock is tried for a second. A home that really is in use is reported that much later.

**Test.** `TestLockThatIsAboutToBeDroppedIsAwaited`, and the test above.

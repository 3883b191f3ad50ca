# A restored admin's home did not get its evictions back

**Found by** the tester of the operator's tools. 0.2.0 has it too.

**Symptom.** The root home evicted a laptop whose circle was off, was restored from an earlier backup, and ran `refill`. The hubs later lost their disks.
`refill` and `restore-shares` exited 0, and the laptop's disk opened. With no policy it was a member again.

**Cause.** `refill` only gave the ledger to the hubs. It took their evictions only while a revoked admin was unsettled.

**Fix.** In every admin's home, `refill` then copies the evictions of the hubs that answer, as `admin evictions` does. It fails if it cannot write them.
It [also fails](refill-hides-failed-copy.md) if the copy is cut short, but not if a hub refuses that question, as one that has just lost its disk does: that is when `refill` is needed most.

**Test.** `TestARefillGivesARestoredHomeItsEvictionsBack`.

**Cost.** `refill` also takes as long as `admin evictions`, and each admin's ledger holds every eviction. Those of others are [sent last](own-eviction-waits-behind-others.md).

**Left.** If the hubs lose their disks before the restored home has fetched an eviction, and no other admin or member has it, it is gone. Nothing then holds a trace of it.

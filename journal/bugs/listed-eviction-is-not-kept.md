# An eviction seen in the fleet's listing was not kept

**Symptom.** Found by the tester of the fixes to hubs. `admin devices` showed an owner's eviction. After a blackout, `restore-shares` reopened that laptop.

**Cause.** The listing is on the hubs' word, and fetched no log for the ledger to keep.

**Fix.** Once there is a policy, it fetches the circles that have an evicted device. Without one no share is at stake, and the owner's devices bring the eviction back.

**Test.** `TestEvictionsThatTheRootHomeCouldCopyOutlastABlackout`.

**Cost.** Under a policy, the listing verifies as many logs as `admin evictions` does. It was not timed.

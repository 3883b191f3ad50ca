# A revocation made off the network copied no evictions

**Symptom.** Found by the tester of the fixes to hubs. Sam was revoked with no hub in reach. After a later blackout, `restore-shares` reopened a laptop that Sam had evicted.

**Cause.** Only `revoke` copied the evictions, and only if it reached a hub. Nothing recorded that it had not.

**Fix.** The ledger marks each revoked admin whose evictions it has copied from all the hubs. `refill` and `restore-shares` make the copy for any without a mark, which includes those revoked under 0.2.0. Until then `restore-shares` waits for them as for any admin.

**Test.** `TestEvictionsThatTheRootHomeCouldCopyOutlastABlackout`.

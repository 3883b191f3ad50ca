# A revoked admin's evictions did not outlast a blackout

**Symptom.** Found by the tester of hubs. Sam evicted a laptop and was revoked. All hubs lost their disks, and nobody could bring the eviction back.

**Cause.** A ledger had only what its own admin had signed, and hubs refuse a revoked admin's.

**Fix.** A ledger keeps every eviction that its admin sees, the owners' too, and `revoke` fetches them all. One file covers all the evictions in its record's past. It is dated as its record, so that
years of old ones do not pass a fresh one in a refill.

**Test.** `TestEvictionsOutlastTheirAdminsLedger`.

**Cost.** An admin's first listing writes and syncs a file for each circle that has had an eviction, and a refill is that much longer. Neither was timed.

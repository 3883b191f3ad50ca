# An emptied hub obeyed a revoked admin

**Symptom.** Found by the tester of the operator's tools. A hub started with a new disk, out of reach of the others. A revoked admin evicted a member through it, and the eviction spread.

**Cause.** The hub took its configuration's old list for the truth about admins.

**Fix.** After a loss it takes records and notices only once it has reached another hub, or the admin with the root key has called. That state outlasts a restart. A call waits 2 s for it, and an open console tries again.

**Test.** `TestAnEmptiedHubObeysNoRevokedAdmin`.

**Cost.** Honest admins but the first cannot evict through such a hub until then. Their eviction stays in their ledger.

That left the only hub, and emptied hubs that reach only each other. [Receipts closed both](../uninformed-hubs.md).

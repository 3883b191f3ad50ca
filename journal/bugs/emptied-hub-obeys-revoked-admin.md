# An emptied hub obeyed a revoked admin

**Symptom.** Found by the tester of the operator's tools. A hub started with a new disk, out of reach of the others. A revoked admin evicted a member through it, and the eviction spread.

**Cause.** The hub took its configuration's old list for the truth about admins.

**Fix.** After a loss it takes records and notices only once it has reached another hub, or the admin with the root key has called. That state outlasts a restart. A call waits 2 s for it, and an open console tries again.

**Test.** `TestAnEmptiedHubObeysNoRevokedAdmin`.

**Cost.** Honest admins but the first cannot evict through such a hub until then. Their eviction stays in their ledger.

**The only hub** at first did not wait, since it has no other. Waiting for the root key's home would have stopped every other admin after a blackout, so it waits for that or for any member, which brings its
hub list. `TestTheOnlyHubObeysNoRevokedAdminAfterALoss` shows it. The cost is that another admin's ledger reaches it just after the first member, and not before.

**Left.** It still obeys if that member has not heard of the revocation either, and so do two emptied hubs that reach only each other. A new `hub-config` carries the revocations.

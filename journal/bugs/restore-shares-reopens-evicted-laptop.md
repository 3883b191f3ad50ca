# `restore-shares` reopened a laptop that another admin had evicted

**Symptom.** Found by the tester of known limits. After a blackout the root admin refilled and restored before the admin who had evicted did. The thief's laptop unlocked.

**Cause.** The command took the hubs' word for who is a member, and the manual asked the operator to see to the order.

**Fix.** Ledgers keep [every eviction that they see](revoked-admins-eviction-lost.md). That passes the script, but not if the root admin never looked. So each hub also notes whose ledgers it has had, and a lost share waits for every admin's. A signed notice from `refill` would have been
durable, but admins of 0.2.0 sign none, while a hub sees their refills like any other.

**Test.** `TestLostSharesWaitForEveryAdminsEvictions`.

**Cost.** An admin who is away holds up such shares until `--without` names them. A hub forgets the refills when it restarts.

**Left.** An owner's eviction that only sleeping devices know of looks the same as none.

# Revoking an admin after a blackout reopened their evictions

**Symptom.** Found by the tester of the fixes to hubs. After a blackout Sam was revoked, without having refilled. `restore-shares` exited 0, and a laptop that Sam had evicted opened.

**Cause.** The copy came from hubs that lacked Sam's ledger, and `restore-shares` did not wait for the revoked.

**Fix.** The [mark](offline-revoke-keeps-no-evictions.md) is withheld if the hubs have lost their logs since the policy was set, unless Sam had refilled them just before. `revoke` says so and exits 3. `restore-shares` then needs `--without sam`.

**Test.** `TestRevokingAnAdminDoesNotGiveUpTheirEvictions`. `TestLostSharesDoNotWaitForAnAdminWhoWasRevokedBefore` shows that the usual order needs no flag.

**Cost.** Hubs forget a refill when they restart. So an admin who is revoked long after a blackout should run `refill` first, or the flag is needed after the next one.

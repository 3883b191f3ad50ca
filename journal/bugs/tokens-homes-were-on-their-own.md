# A token's home heard nothing from its server, and told it nothing

**Found by** a model testing 0.4.0.

**Symptom.** After the hubs were moved while the server was stopped, every token's eviction got 503 for good. And an eviction that was pending when its token was revoked was lost with the one hub that had it.

**Cause.** Each token has a home, with its own hub list and ledger, which met the server's only by way of the hubs.

**Fix.** The server gives a token's home any newer list. Each eviction goes into the server's ledger too, before the answer. One that the hubs have refused does not, since the server's key would carry it past the token's limit. Having `tokens revoke` adopt the ledger would miss an `admin revoke` in another home, and a key that expires.

**Left.** An eviction that 0.4.0 left pending is only in the token's ledger. Run the server until it is accepted.

**Tests.** `TestATokenFollowsAMoveOfHubsThatItsServerMissed` and `TestAPendingEvictionOutlastsItsToken`.

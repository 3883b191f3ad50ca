# A withdrawal that one hub had was shown as final

**Symptom.** With one hub of three in reach, the console said that a request was refused. An admin who reached only the others could approve it and carry it out.

**Cause.** Each side wrote and then read, but nothing made them share a hub.

**Fix.** An approval needs half of the hubs, and a refusal is confirmed by more than half, with a vote for each site. Until then it reads `not confirmed`, `refuse` exits 3, and the API answers `pending`.

**Options.** A suspension has the halves the other way round, and so had the first fix. With one of two hubs down that stopped every approval, and a lost laptop's eviction matters more than a prompt withdrawal.

**Cost.** With fewer than half of the hubs, nothing can be approved. An admin can still evict by name.

**Test.** `TestARefusalIsConfirmedOnlyIfNoApprovalCanMissIt`, `TestAWithdrawalThatOneHubHasIsNotShownAsFinal`.

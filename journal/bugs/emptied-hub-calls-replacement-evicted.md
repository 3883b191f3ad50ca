# An emptied hub called a replacement evicted

**Symptom.** Found by the tester of hubs. After the hub was emptied, `evict ann laptop` found the earlier laptop of that name, signed nothing, and said `accepted`.

**Cause.** The ledger had put the log back as of the first eviction. Only an absent hub raised doubt.

**Fix.** The hub now knows how far back its disk goes: see [offboard-misses-sleeping-circle](offboard-misses-sleeping-circle.md). A name that fits a removed device is doubtful if the hubs have lost their records since, and no member has reached them. The first idea was to go by "last contact: never" alone, which misses a hub
that is restored from a backup.

**Test.** `TestHubsThatLostAReplacementDoNotCallItEvicted`.

# A former keeper and a stale one unlocked an evicted laptop

**Symptom.** Found by the tester of the fixes to hubs. Both were down during an eviction, and the two keepers that accepted it were emptied.

**Cause.** A former keeper took the word of any one keeper with a piece, which may be the one that missed the eviction.

**Fix.** It also refuses if a keeper that was given a piece along with it now has none. Demanding two keepers would have locked members out between `hubs add` and `restore-shares`.

**Test.** `TestAFormerKeeperAndAStaleOneOpenNoEvictedHome`.

**Left.** If both emptied keepers are newer than the former keeper's piece, they look as if they had yet to be given theirs. And `restore-shares` counts the two old pieces as a share that stands, so it waits for no other admin's ledger.

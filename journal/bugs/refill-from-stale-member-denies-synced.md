# An emptied device took a stale member for up to date

**Found by** the tester of the known limits.

**Symptom.** It served an old version, denied a synced file, and said that all was safe.

**Cause.** While the third member is away, a stale member and a current one look the same.

**Fix.** The refill does not end before it has reached the mark of [emptied-index-denies-files](emptied-index-denies-files.md), or has asked every member. The mark has only what another member had too. With the device's whole frontier, one unsynced save would have made it wait for a laptop in a drawer.

**Not covered.** The mark is a second late, so a kill together with the loss of the store can forget that second.

**Cost.** The device stays `catching-up` until the member with the newer saves is back, or is evicted.

**Test.** `TestStaleMemberDoesNotEndARefill`, `TestUnsyncedSaveDoesNotHoldUpARefill`.

# A hub that was removed while out of reach could still unlock

**Symptom.** Found by a model reading the removal of hubs. One of two hubs was cut off and removed. It kept whole shares, yet a laptop that then ran was called sealed, and its eviction accepted without that hub.

**Cause.** Only the removed hub itself could erase its pieces.

**Fix.** Once hubs that did not answer their removal have the whole share or two pieces, the share counts as known. The device is not called sealed until it has drawn another. `hubs remove` says what it has given up.

**Test.** `TestAShareThatUnreachedHubsCouldGiveIsNotSealedUntilItIsRenewed`.

**Cost.** Those devices restart once. [Changing hubs safely](../changing-hubs.md#a-hub-that-is-removed-while-out-of-reach) has the options.

**Left.** A sleeping laptop opens through that hub until it has run. Removals by 0.3.0 did not note who answered. A home that is a copy does not renew for this, and stays unsealed.

# "Safe to close the lid" rested on a depot that had been removed

**Found by** a model testing the pages.

**Symptom.** After a hub had restarted with `--depot off` and no depot directory, the page said "here and in the depot".

**Cause.** A device keeps a depot's last listing, so that a laptop which goes offline stays safe. A hub's refusal counted as being out of reach.

**Fix.** Once the keeper that gave the listing says that it has no depot, nothing counts as deposited until a depot lists again. The listing itself is kept, since `leave` and `recover` must not take its absence for an empty depot.

**Cost.** A keeper that can neither read its store nor take deposits gives the same refusal, and has the same effect.

**Test.** `TestADepositIsNotSafeOnceItsDepotIsRemoved`, `TestNothingIsDepositedOnTheWordOfAKeeperThatDeniesItsDepot`.

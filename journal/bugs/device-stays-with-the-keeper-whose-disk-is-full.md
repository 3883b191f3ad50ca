# A device stayed with the keeper whose disk was full

**Found by** a model testing 0.3.0's depot.

**How it showed.** A device that only collected never got a save that two other hubs held.

**Cause.** Only a refused deposit or a withheld parcel made it move on, and never a partial listing.

**Fix.** It leaves a keeper whose listing has been partial for a second while that keeper can reach the others, and tries it last for an hour. If all are so, it goes round again after 30 s. Invariant: a device does not stay with a keeper that says another in reach has more.

**Test.** `TestACollectorLeavesAKeeperThatHasNoRoom`.

# Two outages of one keeper each locked the owner out

**Found by** the tester of the known issues. A device took up the hub policy with one keeper down, and was switched off. That keeper came back, another went down, and the device could not unlock.

**Cause.** Only a running device or the root key could give a keeper its piece.

**Fix.** A keeper that lacks a piece makes it from masked parts of the other two, which tell it nothing else. That needs two sound pieces, as the root key does when it acts unasked, and an accepted eviction leaves one at most.
It also serves a keeper that was emptied.

**Rejected.** Leaving the absent keeper's piece with the others, sealed to its key: that key is not post-quantum, and it would not help an emptied keeper. Making the device wait for all three would
have kept it unsealed, and stopped every `join`, while one hub was down.

**Test.** `TestAKeeperThatMissedADepositMakesItsPiece`, `TestNoPieceIsMadeAfterAnAcceptedEviction` and `TestTwoPartsMakeTheThirdPieceAndEachHidesItsOwn`.

**Cost.** Three messages more in the hubs' protocol. Each sweep, hourly and when a hub connects, makes two small calls for each piece. That has not been timed on a large fleet.

**Left.** All three keepers must be upgraded, and up together for a moment.

# One user's quota made hubs revisit every circle

**Found by** a model testing 0.4.0. One `admin quota` cost six visits for each circle of the fleet.

**Cause.** The depot took any change of quota or list for a restart of every other hub. A new list also had every piece of an unlock share read and compared, and every attached device advised. Any hub's silence woke every conversation.

**Fix.** A quota wakes the conversations of the circles whose quota differs, and retries the visits that had found no room. A circle's placement knows since which list its keepers have been the same, counting lists that came and went between two looks, and only circles that have moved are visited and swept.
A removal or a new key still sweeps all pieces, since a hub that has gone may once have held any of them.

**Cost.** A hub that has lost something without restarting is no longer mended, by luck, by the next change of quota.

**Test.** `TestAQuotaCostsNoVisits`, `TestANewListCostsVisitsOnlyForTheCirclesThatItMoves`, `TestAListThatMovesNoCircleHasNoPieceCompared`, `TestACircleThatHasMovedAndComeBackCountsAsMoved`.

# A side that came through the depot showed nowhere

**Found by** a model testing 0.3.0. Its area was limits.

**Symptom.** Its commits were in no directory, and `conflicts` said that there were none.

**Cause.** The side had been rebuilt whole, but `lacksFiles` guessed from the order of arrival that it might not be.

**Fix.** Each state has a [seal](../unit-seals.md), and a rebuilt side is copied exactly when it matches and its content is held. It costs up to 26 bytes for each version in a unit. A side that does not match is named by `conflicts` and `status`, with its author.

**Test.** `TestASideFromTheDepotShowsWithoutItsAuthor`, `TestASideThatCannotBeRebuiltIsListedWithItsAuthor` and `TestUnitsByTurnsThroughTheDepot`.

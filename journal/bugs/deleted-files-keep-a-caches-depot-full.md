# Deleted files kept a cache's depot full

**Found by** a model testing 0.3.0's depot.

**How it showed.** With a cache as the other member, files that were saved and deleted filled the depot for good.

**Cause.** A cache fetched no history, and the depot rightly kept what one member had.

**Fix.** A cache fetches the history that waits for no roomier member, and keeps it until the depot has its receipt. See [how a depot empties](../depot-empties.md).

**Test.** `TestADeviceThatFetchesNoHistoryEmptiesTheDepot`.

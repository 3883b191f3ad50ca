# The depot used up a small hub's reserve

**Found by** a model testing 0.3.0 under stress.

**How it showed.** Small saves filled the depot. As the other devices collected, the disk ran out, and the hub exited at each start.

**Cause.** Only packs heeded the reserve. Each receipt adds a record to the journal, and then to a book.

**Fix.** Each book bounds what its missing receipts will add, and that and the unfiled journal count as taken. Invariant: a hub takes a parcel only if it has room to record its collection. A small disk takes fewer tiny saves. See [how a depot empties](../depot-empties.md).

**Test.** `TestCollectingLeavesTheHubItsReserve`.

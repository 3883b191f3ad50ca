# A half-full disk kept the depot full

**Found by** a model testing the depot after 0.3.0.

**How it showed.** A member whose disk was 55% full never released a parcel with a replaced save.

**Cause.** It fetched no history, and so never had a verdict.

**Fix.** History that waits in the depot is fetched down to twice the margin of current files. See [how a depot empties](../depot-empties.md).

**Test.** `TestADeviceThatFetchesNoHistoryEmptiesTheDepot`.

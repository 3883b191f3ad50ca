# A rescue took one keeper's word for all

**Found by** models testing 0.4.0, with three scripts.

**Symptom.** With its nearest keeper cut off from the others, a rescue exited 0 with an old folder. With that keeper put back to 0.3.1, it found none. A device that stopped while its keeper was refilling left its last save out of the inventory, and said nothing.

**Cause.** The rescue took one depot's listing, and ignored that it was short. A stop counted "this keeper cannot take it yet" as "nothing is left to do".

**Fix.** Unless the first depot has heard from every other keeper, the rescue turns to each that answers, and takes from it too. It names the rest. Dialling their depots would not have been enough: a keeper that is cut off has not heard of the join, so the machine attaches to each, which also gives it the evictions.
A device with content to fetch passes over a keeper of 0.3.1. A stop waits for a keeper that can take its inventory, and logs it if its time runs out. The first try waited only within the session, and the script still failed: a lone device gave up in the gap between two keepers.

**Cost.** With a keeper down, a rescue takes up to 6 s longer, and reads the labels twice. A stop beside a refilling keeper takes up to its 2 s.

**Test.** `TestARescueAsksEveryKeeperInReach` and `TestARescueNamesTheKeeperThatItCouldNotAsk` in `internal/shell/device`, `TestADeviceThatStopsWaitsForAKeeperThatCanTakeItsInventory` in `internal/replica`,
and `TestAKeeperOf031IsGivenNoPieceUntilItIsUpgraded` in `test/e2e/rescue`, which now requires the file.

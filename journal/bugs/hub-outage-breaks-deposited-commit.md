# A hub's outage broke a deposited commit

Found by a model testing the fixes to 0.3.0, which fails too. A laptop deposited a commit, lost its stored content, and started beside a member while the hub was down. Afterwards the repository was at the older commit, and no copy had the new one whole.

**Cause.** Only the members were asked before the saves were waived, so a depot out of reach counted as an empty one. A plain file takes effect as usual when it turns up. A unit's state had been copied in parts and ended by then.

**Fix.** A device waives no save of its own in a unit until the depot has said what it holds.

**Cost.** If such a save is really lost, the changes that follow it wait until a hub with a depot is in reach. Meanwhile the members are asked again and again.

**Test.** `TestADepositedCommitIsNotGivenUpWhileTheDepotIsOutOfReach`.

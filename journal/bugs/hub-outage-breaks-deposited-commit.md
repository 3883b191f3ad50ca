# A hub's outage broke a deposited commit

Found by a model testing the fixes to 0.3.0, which fails too. A laptop deposited a commit, lost its stored content, and started beside a member while the hub was down. Afterwards the repository was at the older commit, and no copy had the new one whole.

**Cause.** Only the members were asked before the saves were waived, so a depot out of reach counted as an empty one. A plain file takes effect as usual when it turns up. A unit's state had been copied in parts and ended by then.

**Fix.** A device waives no save of its own in a unit until the depot has said what it holds, or every keeper has said that it has no depot.

**A regression.** At first only a depot's word would do, so with `--depot off` the unit never synced again. Its author saw that by reading, and it repeated on real processes. A keeper refuses in the same words when its bucket is down, but then still takes deposits, and so does not count.

A second reader then lost the commit beside a hub that was out of open files, which refused in those words too. Such a hub now hangs up (`TestAHubThatIsOutOfFilesDoesNotDenyItsDepot`).

**A hub that was turned off.** Hubs that held the deposit, and ran with `--depot off` for a while, were still believed. Such a hub now answers with a code of its own, "shut", and so does one that cannot read the circle's book. The device stops calling its saves deposited, and gives none up.
The first attempt answered "not caught up" whenever the circle had a book. That counted notes, so a hub that had ever been used could never deny its depot. It also left `status` saying "Safe", and blamed the other hubs.

**Cost.** If such a save is really lost, the changes that follow it wait until a hub is in reach. Hubs of 0.2.1 do not count. Meanwhile the members are asked again and again.

**Tests.** `TestADepositedCommitIsNotGivenUpWhileTheDepotIsOutOfReach`, `TestAUnitSyncsAgainAfterALostSaveThoughTheHubHasNoDepot`, `TestADepotThatIsOffIsUnavailableOnlyIfItHasNothing`, `TestADepotThatCannotReadItsBookIsShutAndNotUnavailable`, `TestADepositIsNotSafeWhileItsDepotIsTurnedOff`.

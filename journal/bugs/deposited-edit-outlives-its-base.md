# A deposited edit was lost with its base

Found by the simulator, in seed 8200001346.

**Symptom.** A laptop deposited an edit as its difference from a version that the desktop had, and lost its disk. The desktop deleted the file on a full disk, which freed that version. The edit could never be rebuilt.

**Cause.** Nothing that frees history knew of deposits. The first guess was that the desktop had freed the base before it read the depot. It had read the label, which names the base, and freed it all the same. A purge and a cache's trimming did likewise.

**Fix.** `historian.bases` keeps a past version in two cases.

- A label names it as the base of an edit that is not here. That holds against a purge too.
- It has over 128 KiB, a member has it, and an edit of it may be waiting unseen. That ends once the labels are read and the depot has what replaced it, or once that member has heard of that and has nothing new.

A member was first taken to have a version only if its report or the listing said so. But a restart forgets the listing, and the base was then freed under an edit by the member that had collected it. Until the labels are read, any member is now taken to have all that has been in the depot. Doing the same for what a third member could have passed on was tried, and left out: its test passed without it.

A depositor builds on no version that has two successors, so an edit that comes after the deletion goes whole.
At first it asked that only as it chose the base. A deletion that was deposited during the upload then freed the base, and the edit was called deposited and lost. It now asks again as it seals, and starts over without the base. The chunks that have left are not sent twice.

Three more ways to lose the base were found by reading, and each was then reproduced.

| How | Fix |
|---|---|
| The difference is sealed, and the holder deposits its deletion and leaves before the parcel arrives. | A difference counts as deposited only once the depot has listed it, and every header that waits there has been taken. If one of those replaces the base, the edit is deposited again, whole. So it is if the depot has headers that cannot be taken. |
| The deletion has been collected, but waits here behind a large file, so the tree does not count it as a successor. | What a waiting version replaces is no base. |
| The base is in a unit, and its history ends before a label has named it. | It is kept like any other. The rest of that unit's past stays with it, since a replay has taken a part of a past for a state. |

The holder also frees nothing while its keeper says that another is silent, since the edit may be there.

**Not chosen.** Depositing every save with one copy whole needs no rule on the other side, but sends a gigabyte for each small edit of such a file. Keeping the base until the member itself has heard would leave a full disk full while a laptop is in a drawer.

**Cost.** With neither all the keepers nor that member in reach, deleting a large shared file frees no room until `history --purge`. An edit in conflict is deposited whole.

**Left.** A purge with the depot out of reach frees the base, as the user asks. Keepers that have yet to pass on either parcel have [a fix of their own](base-freed-while-keepers-lag.md).

**Tests.** `TestTheBaseOfADepositedEditOutlastsAFullDisk`, `TestAPurgeSparesTheBaseThatALabelNames`, `TestACacheKeepsTheBaseOfADepositedEdit`, `TestADeletionFreesItsRoomOnceItIsDeposited`, `TestAnEditWhoseBaseIsFreedOnTheWayGoesWhole`, `TestABaseThatLeftByTheDepotOutlastsARestart`, `TestAnEditThatIsSealedBeforeItsBaseIsFreedGoesAgainWhole`, `TestAnEditGoesWholeBesideADeletionThatWaits`, `TestTheBaseOfADepositedEditInAUnitOutlastsItsHistory`, `TestADeletionFreesNoBaseWhileAKeeperIsSilent`.

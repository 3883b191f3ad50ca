# Bounds dropped files from a rescue in silence

**Found by** models testing 0.4.0, with five scripts.

**Symptom.** `status` said that a rescue would work, and the rescue lacked files that were well within the promised size.

| Cause | Fix | Test |
|---|---|---|
| Replaced versions filled the room. | [They give way](../inventories.md#when-the-room-is-full). | `TestReplacedVersionsGiveWayToCurrentOnes`, `TestOnlyItsAuthorWithdrawsOnlyASpare` |
| Each file was charged a 100,000th of the budget. | It is charged its bytes. The hub bounds each series. | `TestAFreshSeriesListsAsManyFilesAsItsPredecessor`, `TestABudgetCountsOnlyBytes` |
| A hub with many ordinary parcels refused an inventory's chunks, and names rode in the refused parcels nine times. | Ordinary parcels no longer keep those out. After a refusal, names go first and alone. | `TestOrdinaryParcelsKeepNoInventoryOut` |
| Only the first 1,024 waiting stubs were excused, and the rest were called damage. | All are, by a set. | `TestARescuedMachineKeepsAnInventoryBehindManyThinnedSaves` |
| A metered device added nothing over 1 MiB, though an only device has no other way out. | Only its backlog waits, unless the hubs have that already. | `TestAMeteredOnlyDeviceKeepsItsSaves` |
| A purge did not reach the hubs until the weekly inventory had replaced the last. | It begins one. | `TestAPurgeLeavesTheHubsAfterAWeek` |

Whatever the cause, a series now remembers what it should have kept and has not, and `status` has a problem that names it: `TestStatusNamesWhatAnInventoryHasNoRoomFor`.

**Cost.** A thief can withdraw content that was added to a room over half full. A member's inventories may take twice the hub's memory that they could. A device reads its labels again once after the upgrade, and after each withdrawal.
An only device sends its large saves on a metered network.

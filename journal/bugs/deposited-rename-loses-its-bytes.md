# A deposited rename lost its bytes

**Found by** models testing 0.4.0.

**Symptom.** A laptop deposited a rename, and was lost. The desktop deleted the old name and freed the bytes, so the renamed file never opened. It took an eviction before `recover`, a kill just after the file was shared, a purge, or a full disk and a file of up to 128 KiB.

**Cause.** A rename has no bytes to send. The holder kept its copy only for members, only by reports that a kill forgets, only if it was large, and never against a purge.

**Fix.** The holder keeps a version until it has proof that no rename can rest on it.

| Event | Rule |
|---|---|
| A removal | All that the device has then stays, until every keeper has answered a poll and nothing is left to recover. It remembers the heads of the log that it last searched, and not the removal itself. So a kill, a lost index or an upgrade finds the removal again. |
| A kill | Every member is presumed to list what was current at the last snapshot, or has come since. Presuming all history would let each crash pin all of it for a spare in a drawer. |
| Keepers that lag | History's limits and a cache free a unit's past, or what a member has not reported, once the depot has its successor and every keeper has answered a poll since. Waiting for the member would let a spare keep all history. |
| A purge or a full disk | They spare the same versions as history's limits do, at any size. `--force` is the way out for a disk that must have room now. |

The author does its part. A rename that has outlived a deletion counts only once its bytes are deposited, and none counts while headers are on their way from the depot.

**Cost.** With hubs, a purge or a deletion on a full disk frees a shared file only once the other devices have the deletion, or the only hub does. History outgrows its limits while a removed device's work waits for `recover`.

**Tests.** `TestADepositedRenameKeepsItsContent`, `TestAKilledDeviceKeepsWhatItHadJustShared`, `TestARenameOfWhatHasBeenPurgedIsDepositedWithItsBytes`, `TestAPurgeFreesWhatARemovedDeviceHadOnceItIsKnownToHaveLeftNothing`, `TestAForcedPurgeFreesWhatAnAbsentMemberLists`, `TestAUnitsPastIsFreedOnlyOnceEveryKeeperHasAnswered`, `TestADepositedChangeToAUnitOutlastsTheHistoryOfItsState`, and the simulator's scene `lost-laptop`.

**Left.** A change to a unit that is deposited only after the others have let go of the state which it began from. Its author copies its whole side as soon as it wakes. If it is lost before that copy has left, only the files that it changed are kept, as `NAME (incomplete)`.

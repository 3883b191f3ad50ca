# The changed tests, read again

A change to a test, a check or an excuse needs a reader who did not write it. The test must be as strict about the user's data as before, or follow from one of the new rules.
A model read the whole difference from release 0.3.1 (1f58a3c9), and not the authors' lists, which lacked three of the changes below. Tests that only gained checks are left out.

**The last commit covered is f84d5f40.** The cut of old releases, 555aa0dd, had another reader. Nobody else has ruled on the reader's own changes, but for the one to a discard.

## The simulators

| Test or check | What changed | Ruling |
|---|---|---|
| sim: `gapOf` | It follows a bare header to its successor. | Stands. Each part of the gap still needs a fault. |
| sim: `broughtBackThenLost` | A new excuse for an undo's file. | Stands. Two or more devices had the bytes, and each has lost its disk since. |
| sim: `whyLostBeforeItsReceipt` | An import that is never called synced is excused. | Stands. It excuses a verdict that is withheld, and each file is still judged. |
| sim: `handingOnNeeds` | What follows a waived version need not show if one under that waits. | Stands. What must not show, and the check of each owed save, are as they were. |
| sim: `contentsLeftBy` | A discard excused all whose bytes the removed device had ever deposited. | **Tightened.** That took in members' saves, which a discard must keep, and so did the older excuse for headers. Now only former members' versions count. 1,464 schedules of `half-told-hard` and a sweep of 3,900 passed so. |
| sim: a discard after a rejoin | The removed device's own versions count, though its key is a member again. | Stands: they are what the owner discards. The tightening above had missed that, and failed the scene `stolen-key-returns`, which had not been run with it. |
| sim: `whyRefilled`, a rival edit | The directory may have gone with a rival of the edit. | Stands. It must be a successor of the same version. |
| sim: `whyRefilled`, any device | A device other than the mover may put back what the directory's deletion took. Not listed. | Stands, and **has a doctored record now.** It does not excuse the fault [below](#found-by-reading). |
| sim: `struckWithItsFile` | A new excuse for a change of mode that was struck. | Stands. Its device never had the bytes, and they cannot have seemed synced. |
| sim: `thaw`, `dialAll` | The replica drops its sessions at a waking, where the simulator did. | Stands. More of the product is played. |
| sim: `Sweep` | Every tenth seed plays three more scenes. | Stricter, and no seed shifts. |
| foldersim: `sides`, `inspect` | What is named incomplete counts as no state. Not listed. | Follows from the rule. **Tightened:** any name with the mark was passed over, but only one that ended with it needed a lost device. |
| foldersim: `rearrange` | It does nothing to a name that only a hold had kept. | Stands. It is no check. |
| foldersim: `carryOnly` | The mover does no chores as it hands on its move. | Stands. It makes sure that another device must refill. |
| foldersim: `lacksOnlyDeleted` | The excuse is gone. | Stricter. |
| foldersim: `robbed.approve` | A directory that is listed as removed may be there, unless it is empty. | Stands. Another can take its name, and each listed file is judged. |
| foldersim: `robbed.work` | The move of a directory gives up no earlier text. | Stricter. |

## Go tests

| Test | What changed | Ruling |
|---|---|---|
| mount: `TestAStaleCopySparesTheEditHoweverItIsTakenAndPutBack` | It no longer waited for history to go, so its two cases were the same. | **Tightened.** One runs with the least age and size that can be set. |
| mount: `TestDraftFindsItsBase` | It purges, and passed over the directory that comes back. | **Tightened.** That directory must have the unread file. |
| mount: `TestOneDevicesOwnWorkMakesNoCopies`; migration: `TestANewDeviceWaitsForNoCarrierThatHasExpired` | They purge, in place of zero days. | Follows from the floor. |
| mount: the four tests of a move over another device's file | They expect a copy of the unread file. | Stricter. |
| mount: `TestABackupUnderAnyNameIsNoReading`, `TestChangesToAUnitWaitForItsProgram` | The copy may be beside the bundle. The writer reads the file itself. | Follows from the rule for unread bytes. Each case has its own directory. |
| mount: `TestAnotherDevicesGitLeavesTheLockAlone` | Its edit has another size. | Stands. Git itself hid the edit, and the check is the same. |
| The cases `c6-zero-days` and `edit-misses-rename-over-a-file` | They are [retired](retired-cases.md). | Follows from the rules. Each expected data to go that now stays. |
| mount: `TestRandomOperations` and its variant | They fsync a new open file before `sync`. | Stands. It may be half of a rewrite, which has a test of its own. |
| replica: `TestAStateThatHasLostAFileEndsNoOther` | It expects one side, not two, and had stopped checking its name. Not listed. | The torn side has nothing of its own, so it may go. **Tightened:** the sound one has the name. |
| replica: eight tests that need history gone while a member is away | They expire it directly. | Follows from the floor. The assertions are the same. |
| replica: `TestLoneDeviceWaitsToBeDialledOnlyIfItIsACopy` | It waits 33 s. | Stricter. |
| replica: `TestPartIsAllThereIsOnceTheRestIsLost` | It has two devices, not three. | Follows from the rule. With a third away, the part is now refused, which has tests of its own. |
| replica: the tests' `read` | It asks for a part's later state, as readers do. | Stands. |
| e2e: `TestZeroDaysKeepsNoHistory`, `TestSizesAndPinsOutlastTheFlagsAndTheStore` | A day stays unless it is purged. The setting that lasts is a size. | Follows from the floor. The space must still come back. |
| e2e: `TestGetKeepsEditsThatWereNeverPut` | An unknown local file is kept. | Stricter. |
| e2e: `TestAUnitSyncsAgainAfterALostSaveThoughTheHubHasNoDepot` | The later save may be in the incomplete side. | Follows from the rule, and the whole side is now required too. |
| e2e: `approveLateUndo`, `TestUndoGoesOnWhenTheHolderOfAFileReturns`; folder: two tests of late undos | They ask the status or `TakeNewsOf`, not a private file or functions that are gone. | Stands. The checks of content are the same. |
| migration: `TestALateUpgradeBringsNoDeletedUnitBack` | It was expected to fail. It now runs always, and waits for the result. | Stricter. The unit may still show for a moment. |
| locking: `TestHasItBeenUnlockedSince` | It waits while the answer is `unknown`. | Stands. It still needs `yes`, and fails on `no`. |
| locking: `TestTheLastReleaseGoesOnAcrossRotations` | Its second admin runs 0.3.1. | Follows from the cut. |
| Five tests of warnings about an only copy | They turn the depot off. | Stands. `TestEveryEvictionSaysWhatBecomesOfDepositedWork` has the other case. |
| admin: two tests of circles at emptied hubs | A circle that no list has is refused until it is enrolled again. | Stands. It shuts more out, and no file is at stake. It needs its upgrade step. |
| admin: `TestARolloutIsListedInBatches` | Each sign-on is listed before its answer. | Stricter. The bound on notices is given up, as a cost. |
| depot: `TestADepotThatIsOffStillErases` | It expects `Shut`. | Stricter: devices then give up nothing. |
| device: `newNode` | Each has its own loopback address. | No check changes. |
| web: `TestAnswersGivenAtHubsThatAreApartReadCrossed` | A refusal at one of two hubs reads as unconfirmed. | Stricter. That refusal does lose to the approval. |
| wine: `retries` | An install on a taken port fails and names it. | Stricter. |
| Wording, arguments and fields, in some others | | No check changes. |

## CI

| What | What changed | Ruling |
|---|---|---|
| `.ci/run` | Stages run side by side. | Stands, by reading. Each package is in one of the two suites, and a stage with no `ok` fails the run. |
| `test/apart` | Each test has a process. | Stands. The binary lists its own tests, and one with no verdict fails. A race between two tests cannot show. |
| The race detector | It is off for the simulator, `test/paths` and rules with no goroutine, and on for the product under eight mount tests. | Stands. |
| `.ci/mounted` | It runs a list of the mount's tests. | As before, a name that no test has is only reported. Both lists are whole. |
| `test/known` | A script that stops failing passes. | Stands. It guards no data, and one with no verdict still fails. |

## Deleted scripts

Each of the 26 has a Go test in the commit that deleted it, or in the one before. Two differ from their scripts.
Both scripts of a restore in a new circle now meet a refusal (`TestRestoreGoesBackToNoTimeInAnotherCircle`).
The restored home with no UDP is tested only by the length of its wait, and not on real processes.

## Found by reading

**A refill by a third device brought back a deleted file.** One device deletes a file, and all have that. A second moves the directory, and the first deletes it apart.
If the mover was then off, the file came back for good, provided that it went in the same sweep as the directory. Release 0.3.1 leaves it deleted.
The mover [now deletes it again](refill-by-any-device.md), except in a unit.

**That fix deleted a file which a user had restored.** If the deleter ran `restore` on the directory before it heard of the move, the mover took that for a refill, and the file went back to history.
A refill follows from the move, so the mover now leaves any restore that does not: `TestTheMoverLeavesWhatAUserHasRestored`. No release had this fault.

## Later changes

| Change | Ruling |
|---|---|
| `compose` records kinship where a put keeps a chunk of its base (4ae2567a) | Read by a model that did not write it, and accepted: the excuse follows only chunks that were really shared. |
| `TestPartIsAllThereIsOnceTheRestIsLost` has two devices; `TestRestoreNamesAUnitOfWhichHistoryHasNothingLeft` deletes in a fixed order; a rehearsal claims the store; each test device has its own address | No second reader. |

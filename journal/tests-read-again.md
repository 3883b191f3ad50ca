# The changed tests, read again

A change to a test, a check or an excuse needs a reader who did not write it. The test must be as strict about the user's data as before, or follow from one of the new rules.
A model read the whole difference from release 0.3.1 (1f58a3c9), and not the authors' lists, which lacked three of the changes below. Tests that only gained checks are left out.

**The last commit covered is f84d5f40,** but for [the third reading](#the-third-reading), and [that of the depot](depot-read-again.md#changed-tests). The cut of old releases, 555aa0dd, had another reader. Nobody else has ruled on the reader's own changes, but for the one to a discard.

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
| `TestRestoreNamesAUnitOfWhichHistoryHasNothingLeft` deletes in a fixed order; a rehearsal claims the store | Stand, by the third reading. No check changes. The other order of deletions leaves a side in history, which is not that test's case. |

## The third reading

Another model, which had written none of it, read each commit from f84d5f40 to 9a8a31d5 that removes or alters a line of a test or a check. It did not read the new test files, and what [the depot's readers](depot-read-again.md#changed-tests) have ruled on is left out here.
A ruling is by reading, unless it gives a count of runs.

### Weaker

| Test or check | What changed | Ruling |
|---|---|---|
| locking: `TestKeysAreErasedBeforeTheHubsHaveAnswered` | It asked for the state, in place of searching the process's memory for keys (0f46ac81). Not listed, and no reason given. | **Tightened.** It does both. It passed 34 runs of 34: 20 on two busy cores, and 4 with the race detector. |
| device: `TestNotesArePassedOnAheadOfFilms` | It took the best of twelve tries (7ad6b933). | **Rejected:** that reruns a test until it passes. c1861094 restores it byte for byte, with the scheduler's five tests. So it passed 20 runs of 20, as did `TestSavePassesTheCopiesOfAnEarlierOne`. |
| hub: `TestASilentStandbyHoldsUpNoMove` | It allows 4 s, not 2 (91d74e6c). Not listed. | Looser in time, and no data is at stake. It cannot go back: 47 runs of 60 fail at 2 s, and none at 4. The last keeper's own wait is 2 s, so the first limit was wrong. |
| rescue: `TestAKeeperOf031IsGivenNoPieceUntilItIsUpgraded` | It accepts a rescue that gives no folder. | It never checked a file, so it is as strict. But it now passes over a real limit: one keeper of 0.3.1 can keep the folder from a rescue that the other two could serve. The machine says so, and keeps its standby. The manual lists it. |
| sim: `checkSlipsErased` | It passes over a standby's slips, even an evicted one's. | Follows from the rule that an inventory outlasts its standby, which `TestAnInventoryOutlastsItsStandbyByAMonth` bounds. **The promise "Rewrapped" had no such exception,** and has it now. |
| The mount's benchmark | The goals for `cp -r` and `rm -r` went from 0.5 of gocryptfs's time to 0.8 and 0.6, and that for a large write to 0.4. | Two are easier, and one harder. They judge no data, and every byte is still checked. |

### As strict

| Test or check | What changed | Why it stands |
|---|---|---|
| mount: `TestAKillKeepsWhatANewOrRewrittenFileHadBesideItsName` | A new file may have its own name, if five seconds have passed. | That is the rule for an append. Both texts must still survive, and a rewrite never has the name. |
| mount: `TestSyncfsFailsIfTheDiskHas` | The device may have ended before it is killed. | Only the cleaning up changes. |
| signon: `TestHubsThatAreDownOrEmptied` | It refills the hubs again while sign-on says that it waits. | Only that one refusal is repeated. A success still fails it. |
| device: `TestACircleThatTurnsUpAfterAnOffboardingCloses`; locking: `TestAnOffboardedUsersEnrolment` | Each was changed, and changed back. | They are as they were. |
| device: `TestNoKeyThatWorksWasEverOnTheDiskWithoutTheShare` | The newcomer catches up before it saves. | It would rightly refuse the saves before. The same keys are searched for. |
| `TestARescueShutsOutAThiefWhoHasThePhrase`, `TestARescueThatTakesNothingCanGoOnEmpty`, `TestFromHiringToLeaving`, the admin API's rescue | They give `--forgo`. | Stricter: all but the first now require the refusal without it. |
| rescue: `newCompany`; web: `TestARescueWithNoTerminalAndAHubDown` | They wait for an inventory before the loss. | They wait for what `status` says, and the files must then come. |
| hub: `TestAKeeperThatMissedTheStandbysEvictionGivesNothing`, `TestACircleWhoseLogOutgrowsAHelloCanMakeAStandby` | The record reaches a hub first. | The keeper that is asked is still cut off from the eviction. |
| hub: `TestAStandbyThatIsLodgedAtAFoundingWaitsForItsCircleToStart` | A restart sweeps, in place of two hours. | One keeper sweeps, where both did. No limit on age that is under two hours would show. |
| circle: `TestAdmittedSinceFollowsEachKey` | The evicted are listed too. | Its only caller leaves them out where it evicts. |
| e2e: `TestEachOfSeveralEditedCopiesIsKeptThoughItHasBeenMoved` | It reads between its last puts. | Follows from the rule, which keeps more. A new test has the puts with no reading. |
| depot: `TestNoReaderGetsPartOfAFileThatDoesNotFitTheDepot`; three tests with `WithoutStandbys` | A small or no standby. | The same states are reached. Two have a device of 0.3.1, and one is about a last device. |
| foldersim: `robbed.approve` | A listed name covers the copy of that copy. | It is about the list's names. Contents are judged as before. |
| Script `recover-cannot-apply…` | The note is named after the large file, and rescues are off. | Other notes now pass that file, so this is what is left of the limit. The verdict is the same. |
| Scripts `export-brought-back…`, `undo-lists-a-side…` | `tar` in place of `cp` and `put`; another seed. | Each shows what is left of its bug, and the fixed part has a Go test. |
| The lab | A reused setup, hollow reserves, sites from the start, a model of TCP, reasons for absences, and `--no-rescues`. | No rule of the judge changes, and the same saves are counted. A fleet run shows nothing of a full disk's reserve, and with that flag nothing of standbys. |
| sim: `whyBytesLost`, `whyRefilled`, `deletesMoved`, `removedIn` | Three excuses are wider, and a leave ends a tenure. | Each widening has doctored records. The first needs bytes that never seemed synced, and the other two excuse a file that comes back. |
| sim: `depositStands`, `checkCollected`, `checkLastRescue` | They allow for rescues. | The first was narrowed to circles with inventories. The last passed over any rescue that differed by a lost save, and now compares all other files. |
| sim: `admit` | Every admission claims the store. | No check changes. No commit is played inside a sponsor's write of the log any more. |
| outside: `verify`, `awaitUndo`, `rescue` | One notice is allowed once two devices are lost. An undo is repeated where `status` asks. A rescued machine reads more. | The second `verify` must pass, and the judge still rules on each loss. An undo that asked needlessly would now pass. |
| The standby's model | New steps, and so new seeds for its mutants. | Each rule must still be shown to be needed. |

### The mutants

`retire-when-here` had been changed to follow its line, and by reading made the same break. That ruling was wrong to stop there: when it was run, the simulator missed it. CI checks only that each mutation still applies.
So all 45 were run at eb6ef7cb. 38 were caught within 300 seeds, and three more by seeds 801, 828 and 1008. The other four are mended, and now caught by seed 7 at the latest.

| Mutant | Why it was missed | Now |
|---|---|---|
| `retire-when-here`, `hidden-is-history` | History's floor kept the version as well. On 0.3.1 seed 2 catches the first. | They take the floor away too. With only that gone, their scene passes 1,000 seeds. |
| `log-not-synced` | The log has been written by `WriteCopies` since 1cd5c290, and it broke only `WriteFile`. It was tried on 300 seeds. | It breaks both. |
| `firm-on-one-copy` | A newer check of each mark fails first, under another name than the mutant asked for. | It asks for `durable`. |

The unbroken product passed 3,000 seeds just before. No fault of the product showed.

### The outside check's excuses

| Change | Ruling |
|---|---|
| `mayGiveWay` | Stands, and is wider than the rule: a third member need only have been able to collect. It excuses a stale read in a tight round, and the audit still wants the file. |
| `inheritance`, with no member left | Stands. It passes over only what is not kept. Nothing here checks that the user is told of that file, which a test of `e2e/rescue` does. |
| `spared`, on a cache | Stands. It covers any save through that mount, and not only one by rename. The version must stay a copy, so nothing is lost. |
| `recoverWork` accepts a recovery of all that is whole | Stands. The judge counts it as a recovery, and so wants every deposited save. |
| `sealable`; `unlock` after a share is remade; a longer wait for a rescued machine | They follow the manual. A home that was restored before the policy is no longer seized. |
| `mustFit` after a rescue | **Looser:** it is left out if `status` calls a tight depot full. A small save may then stay undeposited, and the device says so. |
| A panic in a log fails the run | Stricter. |
| Two tests of a rescue's count of files went with the change that they were for (eb6ef7cb) | Stands. The count that varied is not explained. |

### Two commits, read as code

Neither has a fault that reading shows.

- **A lone device records its company before a join** (363ce79c). A crash between the two leaves a record that the next start corrects from the log, before it asks whether the home is a copy. Its test fails without it, and passed 20 runs with it.
- **A large save's start is passed on as bulk** (c1861094). It moves all chunks at the end of the urgent queue, so it can take those of a small save that arrives among them. That save's header then goes ahead, and the member asks for the chunks: a delay, and no loss.

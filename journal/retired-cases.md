# Retired cases

A script accepts the right outcomes that its author thought of. Format 4's changes of model make some of those outcomes wrong, such as a hard link or a `-wal` on another device.
Each script or test below was replaced by one that is as strict about the user's data. "Read" says that a model which did not write the change has compared the two.

| Retired | What it expected, and why that is now wrong | Replaced by | Read |
|---|---|---|---|
| `folder/leftovers_test.go` | That `restore DIR` leaves out journals and locks by name. It now leaves out whatever was deleted earlier. | `TestRestoredDirectoryIsAsItLastWas`, `TestRestoreGivesAStateThatExisted` | yes |
| `TestRestore`, `TestRestoringADirectoryKeepsBothSidesOfAConflict`, `TestRestoringADirectoryRedoesNoMoveThatWasUndone` | That one restore also revives files that were deleted before the directory was | The same tests, which want the last state, and `TestRestoreGoesBackOneDeletionAtATimeAndRevivesNoLock` | yes |
| `TestUndoGoesOnWhenAFrozenDeviceWakes`, `TestUndoGoesOnWhenAnAbsentDeviceBringsMore`, `TestUndoGoesOnWhenTheHolderOfAFileReturns` | That an undo later deletes by itself, and ends in silence | The same tests, which want the status to tell, then approve, and end with the same files | yes |
| `TestRestoreGivesBackANameThatWentJustAfterALink`, `TestRestoreGivesBackAFileThatALinkKeptFromAnUndo` | That a restore gives back a shared file's several names. A shared file has one. | `TestRestoreGivesAStateThatExisted` | yes |
| `evicted-laptop-unlocks-after-keepers-are-lost` | Its thief's laptop has `LOCKBOX_PHRASE_FILE` set, and whoever has the phrase is the owner. The script passes once that is unset. | `TestARestoredShareNeedsThePhraseOnce` | yes |
| `TestOneCircleDoesNotAccountForItsEnrolment`, `TestOffboardingReachesACircleThatTheHubsHadLost` | That `offboard` exits 3 after a loss, and a second run evicts. One run now closes the circle. | `TestOneOffboardingClosesACircleThatTheHubsHadLost`. Three tests of the hubs' memory now ask `enrolments end`. | yes |
| `going-back-forgets-local-copies` | That 0.2.0 reads a newer home's record of local copies. It now refuses the home. | `TestNotesOfAnEarlierFormatAreConvertedOnce`, `TestLocalCopyOutlastsTheUpgrade` | yes |
| `old-name-back-after-many-renames`, `two-names-deleted-apart`, `simulated-schedules-fail`; in `rules/folder`, the tests of names that merge apart, of ranks by name and of relinking | An edit on any device showed under every name, and a file kept a name that two devices had deleted between them. Each name is now a file. | `TestLinksAreLocal`, `TestOldLinksBecomeSeparateFiles`, and the random histories, now with no allowances | yes |
| `half-sent-link-blocks-rm-r`, the `ln` of `saved-rename-vanishes-after-power-cut`, `TestOfflineCacheUnlinksAFileThatOutlivedItsDeletion`, `TestLinkToALostSideOfAConflictListsNothingUnreadable` (changed) | A device could link a file whose content it lacked, and the name then fell back with its file. A link is now a file of its own, whose content must be here or synced. | That test, `TestOfflineCacheLinksAFileThatIsNotHere`, `TestOfflineCacheRenamesAFileThatOutlivedItsDeletion`, `TestNameOfAHalfSentFileThatOutlivedItsDeletionGoesOrGivesAnError` and `TestFileThatCannotBeSplitYetTakesNoChange` | yes |
| `restored-link-is-a-copy`, `TestHardLinksAreOneFileOnEveryDevice`, `TestLinksMadeAndEditedApart`, the mount's tests of `put` and `restore` on links, the judge's rule that names show the same bytes | Links held on other devices, and `put` and `restore` kept them. | `TestHardLinksAreOneFileOnlyWhereTheyWereMade`, `TestWritesGoToTheNameThatWasOpened`, `TestRestoreGivesBackEachNameOfALinkedFile`, the judge's rule that no write follows another device's link | yes |
| `TestLinksStayOnOneSide` | A link between an ignored name and a synced one failed. | `TestLinkBetweenAnIgnoredNameAndASyncedOneIsACopy` | yes |
| `TestLargeCopyIsHeldNoFurther` | That a copy is sent after 32 MiB, while it runs. No size decides now. | `TestLargeCopyByAnyProgramSendsNothingThatItsLateRulesCover`, `TestHowLongFilesWait` | yes |
| `TestLateDeletionsOfRsyncDoNotOvertakeItsNewFiles` | A set-up in which a parent named `rsync` keeps a hold open. No name does now. | `TestDeletionsOfRsyncDoNotOvertakeItsNewFiles` | yes |
| `TestLogIsSavedBeforeItsCheckpoint`, `TestKillAfterAnUnsyncedCheckpointLeavesASoundDatabase`, `TestLogOfADatabaseThatIsLockedExclusivelyIsTied`, `TestLogStaysBesideItsCheckpointFromALaterRun`, `TestDraftOfANewLogChangesNoDatabaseAfterAJoin` | A log in the folder or in a draft, across a restart. It is in neither now. | `TestUnsyncedCommitOutlastsAKillJustAfterItsCheckpoint`, `TestUnsyncedCommitsOutlastAKillOrAnEviction`, `TestEachSyncedCommitIsAVersionAndSurvivesAKill`, `TestUnsyncedCommitsAreSavedWhileTheirProgramRuns`, `TestUpgradeKeepsCommitsThatAreOnlyInADraft`, `TestLogOfAnEvictedHomeIsFoldedWhenItJoinsAgain` | yes |
| `TestReaderFoldsInNoLogThatWasDeletedAsItWasOpened`, `TestRefusedCheckpointLeavesNoPageInTheCache`, `TestProgramDeletesAnotherDevicesLogThatItHasOpen`, `TestDatabaseThatIsRemovedBesideItsLogStaysAway` | Another device's log on the mount | `TestReadingADatabaseMakesNoVersion`, `TestLogWithoutItsDatabaseIsKept` | yes |
| `TestLogKeepsItsDatabaseWhenItsRivalIsRescued`, `TestLogThatWasCopiedInFirstKeepsItsDatabaseAgainstARival`, `TestUntiedLogIsNotReplayedIntoANewerDatabase`, `TestRestoredHomePutsNoUntiedLogIntoAnotherDatabase`, `TestPutRepeatsARescueThatFailed` | Ties and rescued pairs | `TestRivalsOfASyncedLogEachKeepADatabase`, `TestLogsThatAreCopiedInFirstEachKeepTheirDatabase`, `TestUpgradeFoldsTheSidesOfAConflict`, `TestUntiedLogOfARestoredHomeIsFoldedIntoItsOwnDatabase` | yes |
| `TestRestoreNamesALogThatItReplaces`, the case "the log too" of `TestRestoredDatabaseHasItsOwnLog`, `TestImportedDatabaseWaitsForTheContentOfItsLog`, `TestADatabaseAndItsLogAreReadAtOneMoment` | That a restore or a `put` saves a log | `TestLogThatIsLeftMeetsNoOtherDatabase`, `TestLogFromBeforeTheUpgradeIsFoldedWhenItIsRestored`, `TestDatabaseThatIsBeingWrittenIsReadWholeOrNotAtAll` | yes |
| Expected copies in the mount's other tests of databases | A `rescued` pair, or a spare copy of a state that a later commit on the same device had replaced | The same tests, which want one whole database for each side | yes |
| `TestOpenSQLiteDatabaseSyncs`, in part | That `status` shows a commit as unsynced until `sync`. It is now saved within a second. | The same test, which runs `sync` only if `status` asks for it, and then kills the device | yes |
| `TestErasedNewFileIsNotCalledLostWhileAMemberIsAway`, `TestMembersCanBeAskedOneAtATime` | A member counted as away though it was connected to the one in reach. It now answers through that one. | The same tests, with that member cut off from both | yes |
| `packed-branch-drops-a-commit`, `TestGitGoesOnAfterCommitsMadeApart`, `TestPackingHidesNoCommitMadeApart`, `TestRefsPackedAndDeletedApartAreMerged`, `TestStashesAndTagsMadeApartAllStay`, `TestThirdDevicesStashesAndTagsAreMergedToo`, `mount/put_refs_linux_test.go` | That one repository has both sides' commits, tags and stashes. Each side is now a whole repository. | `TestEachSideOfWorkApartInARepositoryStaysWhole`, which compares every file; `TestUnits` for more devices | yes |
| The three `TestIndexGoesWith…` and the two `TestOldCopyOfTheIndex…` | That the index is mended to fit the winning `HEAD`, among its conflict copies | The same, which also compares what is staged | yes |
| `TestRefreshOfAnOutdatedIndexIsRefused`, `TestAnotherDevicesLockNeverBecomesTheIndex`, `TestLockOfARefReplacesNoCommitThatCameAfterItWasWritten` | That another device's change or lock arrives under a lock. Changes now wait, and locks never leave. | `TestChangesToAUnitWaitForItsProgram`, `TestLockOfARefStaysOnItsMachine`, `TestAChangeUnderALockAndOneThatWaitedAreBothKept` | yes |
| `TestNextCommitKeepsWhatWasCommittedApart`, its cases `add` and `abort` | That what the later side has staged is dropped. That side now has the name. | `TestEachSideOfWorkApartInARepositoryStaysWhole` | yes |
| `TestDeviceThatJoinsAgainMovesNoPackedBranch` | That the commit comes back as a conflict branch | `TestDeviceThatJoinsAgainMovesNoBranch` | yes |
| `files/import_order_test.go` | That an import saves refs after objects. A unit now shows only whole. | `TestGitFindsAWholeRepositoryAfterItsImporterIsLost`, which now waits for the working tree alone; `TestUnits`; `TestPutCopiesFilesThatAreLinkedBetweenUnits` | yes |
| Two steps in the tests of a commit's message | That another device's `COMMIT_EDITMSG` arrives | The same tests, with history purged and a hook that touches the message | yes |
| `TestStaleBuffer`'s "reload first", and "the other moves it aside" in `TestAnotherProgramsReadExcusesNoSave` | That a `cat` excuses its shell's save. That inference lost edits. | The same rows with the shell's own `read`, and "another process reloads", which wants both versions | yes |
| `TestStaleSavesFromOutsideTheDevicesContainer` | That merely opening a file excuses a save of other bytes | The same test, whose editor reads the text and adds to it | yes |
| The end of `TestAProgramInheritsNothingFromOneThatHadItsID` | Which of its shell's children a `mv` goes by | A check that a sighting belongs to one process | yes |
| `TestAnotherDevicesLogIsHiddenBesideAnIgnoredDatabase` | That the folder hides such a file by its name alone. The mount and `get` now keep a real log from any database, and a plain file shows. | `TestAnotherDevicesLogIsNotReplayedIntoAnIgnoredDatabase` | yes |
| The judge's rule that what was replaced is not back, for saves through the mount | That such a save also replaces a version which has become a conflict copy | The same rule. The old version may stay only as a copy, and only if another device had changed the file. | yes |
| `TestMountGivesErrorsWhileTheIndexIsRebuilt`, in part | It held the rebuild by a lease on a file that no start opens now, and listed the folder once meanwhile. | The same test. It lists throughout, and wants the same mount id afterwards, so the bare directory never showed. | yes |
| `TestOfflineCacheRenamesAFileThatOutlivedItsDeletion`, its set-up | That a cache lacks a file just after a meeting. It may have fetched it; that race was not confirmed. | The same test, which waits until the bytes are absent. No check changed. | yes |
| `drafts()` in the mount's tests | That every draft is durable. Leaving the unsynced ones out also weakened the checks that none is left. | `drafts()` to wait for a durable one, and `allDrafts()` for those checks | yes |
| `TestStaleBuffer`'s file "unread" | That an overwrite replaces a file which another device has saved twice, and nobody here has read | The same test, which wants both versions | yes |
| `TestLogsThatAreCopiedInFirstEachKeepTheirDatabase`, for `tar` | That the database which `tar` has deleted unread is gone | The same test, which wants it whole beside both copies | yes |
| The comparison of a call's result in `test/foldersim`, in part | That no placeholder goes during a call | The same. `dropLost` excuses one only if its content never came, and its device lost power before the save was known to be durable. | yes |
| A spare copy of a unit, until 27822e7b. No test changed. | That an edit is missing from a unit's heir, though a conflict copy there has its bytes | `TestEditFromBeforeADirectoryWasAUnitOutlastsItsConflict`, which wants those bytes on every device | yes |
| The set-up of eleven tests of the mount, which now call `overwrite` or `ls` | That an overwrite with no look replaces a file which another device has just made | The same tests with no check changed, and `TestABlindSaveSparesAFileThatHasJustBeenMade` | yes |
| The saves of `TestCopiesUnderFaults` | That a device which is being refilled takes a save at once | The same saves. One that is refused for that waits as a mount does, and must then succeed. | yes |
| `TestAReleasedHomeIsAskedForNoPhrase` | That a restored share of 0.2.1 opens with no phrase | `TestAReleasedHomeNeedsThePhraseToo`, which is stricter, and still wants the owner to open it | yes |
| `racing-phrase-changes-leave-no-owner`, `stale-eviction-leaves-no-owner` | That one of the phrases works alone. It may be a thief's, so both scripts would still fail. | `TestPhrasesThatRacedWorkTogether`, `TestAPhraseThatCrossedAnEvictionWorksWithTheOldOne`: the same histories, which end with an eviction and a join | yes |
| The set-up of `blackout-shuts-out-sleeping-circle`, `ending-shuts-out-sleeping-circle`, `offboard-misses-sleeping-circle`, `damaged-hub-forgets-accepted-eviction`, `emptied-hub-calls-replacement-evicted`, `ledger-locks-out-later-member`, `restore-shares-reopens-evicted-laptop`, `restore-shares-restores-old-share`, `revoked-admins-eviction-lost`, `sealed-called-unsealed`, `stale-hub-evict-drops-members` | That `admin devices` exits 0 once emptied hubs have met. It exits 3, since a sleeping circle may be missing. Each passes, with its verdict untouched, if it waits for `admin hubs`. | `TestABlackout`, `TestOneOffboardingClosesACircleThatTheHubsHadLost`, `TestHubsThatLostAReplacementDoNotCallItEvicted`, `TestAMemberThatJoinedAfterTheLedgersLogUnlocks` | yes |
| The set-up of `p4-sleep-with-waiting-read` | That a device makes one connection to the system bus. It makes another to learn of metered links. The script passes once its bus accepts both. | `TestProgramThatWaitsForAFilePausesForSleep` | yes |
| `forwarded-port-never-used`, `one-site-locks-users-out` | Each leaves a place for the new flag or command. They pass with `--advertise` and `admin hubs site` put there. | The same scripts | yes |
| The repository "gone" in `TestAnUpgradeBringsBackOnlyADeletedUnitThatHasWork` | That an upgrade's copy of a deleted unit goes. [That lost repositories](units.md#a-deletion-that-an-upgrade-had-yet-to-hear-of). | `TestAnUpgradeLosesNoUnitToAnEarlierDeletion`, and the open `upgrade-brings-back-a-deleted-unit` | no |
| `gitunit.py`, 200 random git histories | That `.git` alone reaches both sides' commits. Judged so, 117 are bad, and each of those has a `.git (conflict…)`. | The same script, in which a copy's refs count too. It also wants `git fsck` to pass in each copy, both devices equal, each repository equal to one side byte for byte, and each changed side kept. The index goes by its entries, and `COMMIT_EDITMSG`, which is not synced, is left out. | yes |

## The simulator's checks in 64e1b3fd and 31be52b1

A model that did not write them has read each. None changes what the ledger demands for a save that was called synced or deposited.

| Change | Verdict |
|---|---|
| A version of which the survivors had only the header need not show | Wider than the excuse that it replaces, which also wanted the successor absent, and no longer counted. But no survivor could show it, and a new check wants something to have replaced it. |
| A write to a linked name is no edit of the renamed file | As strict. It passes over only another file that the same save replaced. |
| A returning device is not owed what it saw deleted or replaced | As strict. The deletion must have taken effect on its disk, or the successor be accounted for. What still shows at the later join is owed again. |
| A former member's save may be called lost with no waiver | As strict. The device must still have lost its copy, with no holder in reach. |
| A link that replaces nothing may name bytes that are not here | A wider excuse, for what the product now allows. Such a link takes no version away. It had no case in `TestEachExcuseIsNarrow`, and now has one. |
| The owner discards left work after four failed recoveries | As strict about what was called deposited. Weaker otherwise: a `recover` that can never take other work no longer fails a schedule, and is not counted. That was 1 schedule of 300 (9100000173), in which the error said that the work follows changes which are not here. |

## After 0.3.1

| Retired | What it expected, and why that is now wrong | Replaced by | Read |
|---|---|---|---|
| `c6-zero-days` | That `--history-days 0 --history-size 1MB` frees a deleted file at once. History now has [a floor](history-floor.md). | `TestZeroDaysKeepsADayOfHistoryUnlessItIsPurged`, which wants the last day's versions, and the space back after a purge | yes |
| `edit-misses-rename-over-a-file` | That a move over a file which its device has never read leaves no copy of it | `TestOpenFileFollowsARenameOverAnother`, which wants the same edit under the same name, and exactly that copy besides | yes |
| `one-cut-reply-from-the-bucket-fails-a-read` | That a film takes over 250 requests, so that it can spoil the 251st. It now takes 18. | `TestOneBadReplyFromTheStoreFailsNoRead`, which spoils every second reply and wants every byte | yes |
| The 6 s of `TestSilentPartition` | A speed, on the real clock. The rest of the test stays. | `TestAForkedCircleAgreesWithinSixSecondsOfAHeal`: the same story and limit, with whole devices on a fake clock | yes |
| The minute of `TestALaptopOnASlowLinkHearsOfAnEviction` | Likewise. It still gives up after two minutes. | `TestALaptopsPingsLeaveASlowLinkRoomForAnEviction`: the same link on a fake clock, five times, with a median of at most 45 s | yes |

At 4754ce9f, 561 of the 565 scripts passed, with rescues on. Three are the first three above. The fourth, `l1-slow-download`, showed [a new fault](busy-links.md#the-lane-for-passing-on), and passes at d370684e.

## With the later state

| Retired | What it expected, and why that is now wrong | Replaced by | Read |
|---|---|---|---|
| `mount-shows-a-parts-size-so-rsync-keeps-the-part` | Its set-up needs a part under the file's own name on another device. That is now [beside it](unfinished-files.md). | `TestAFileThatStaysOpenIsBesideItsNameElsewhere` | yes |
| `TestPartIsNotGivenOnceALaterStateIsKnown`, `TestDeletingAPartDeletesTheStateThatIsListed`, `TestLaterStateDoesNotOvertakeWhatItFollows`, `TestLaterStateIsFoundAmongManyThatWait`, `TestPartIsNotGivenWhileAMemberMayHaveARemovedDevicesRest`, `TestPartIsGivenOnceEveryMemberHasDeniedTheRest` | That readers get a later header in place of a part. Only a log has parts under its name now. | The same, and `TestNoOtherProgramPublishesAFileThatIsBeingWritten` | yes |

## With whole deposits

| Retired | What it expected, and why that is now wrong | Replaced by | Read |
|---|---|---|---|
| `safe-on-a-difference-whose-base-is-gone` | Its set-up needs an edit of a file larger than the quota to be called deposited. That is now [never so](whole-deposits.md). | `TestADifferenceIsDepositedOnlyWithItsRest`: the same story, which wants the edit not deposited at any turn, and whole once the quota has grown | yes |
| `tagging-photos-deposits-them-again` | That 15 tagged photos of 3 MB are called deposited for under 9 MB. The depot must now have all of their bytes. | `TestASaveByRenamingDepositsItsChangedChunks`, which wants only the difference above the bound, and `TestASaveByRenamingSendsItsRestOnce`, which wants the file once below it | yes |

## With rescues that outlast a standby

| Retired | What it expected, and why that is now wrong | Replaced by | Read |
|---|---|---|---|
| `TestWhatFollowsALostVersionWaitsAgain` | That an overwrite which follows a lost save is held back. [Only deletions are](rescue-and-checkpoints.md#the-rules). | `TestAKeptSaveThatFollowsALostOneStays`, which wants the overwritten version in history on both devices | yes |
| `TestAnEvictedStandbysTicketOutlastsItsPiecesByThirtyDays` | That pieces go at the eviction. [That stranded files](evicted-standbys.md). | `TestAnEvictedStandbysPiecesAndTicketOutlastItByThirtyDays` | yes |
| The set-up of `TestACautiousTimeDoesNotCostALoneUserTheirFiles` | That the rescue refuses even where an earlier standby opens the files | The same test with no earlier standby, and `TestWhatARescueLeavesOutlastsTheThiefsStandbyAndPhrase` | yes |
| `TestASyncedTemporaryFileOutlastsAStopAndIsNotSent` | That a private file which has had an fsync comes back ignored after a stop. [A database's new table then stopped syncing](bugs/fsynced-file-came-back-ignored.md). A temporary file in that state is now sent, which is an open bug. | `TestAnOpenTemporaryFileOutlastsAStopAndIsNotSent`, with no fsync, and `TestAPrivateFileThatWasFsyncedGoesOnSyncingAfterAStop` | yes |

# Tests that had been made easier, or never ran

**Found by** the reviewer of the checks.

| What was wrong | Now |
|---|---|
| CI skipped five tests of upgrades, which need the old programs. | `.ci/run` builds both releases, and names them in the environment. The slowest of the five took two minutes under `-race` on a crowded machine, beside the others. |
| `TestAnOldDeviceHearsOfEvictionsFromANewHub` evicted before the old device had dialled the restarted hub, and failed each time. | It waits for that connection. It still wants the device to have heard as `--wait` returns. |
| Since 95de33f the lab raced no join against an eviction, and lost no two disks of one circle. | `TestSmokeWithRaces` plays `smoke.json` again, and every check must hold. It does not count refused operations, or saves that never become readable: with two disks lost, those go by the pace. |
| Since 22a703c the outside check never restored a damaged backup. | It does, and records that loss as damage too. `TestADamagedBackupIsMended` plays it. The product passed. |
| Two tests of the terminal failed under `nohup`, since their device inherited an ignored SIGHUP. | They start it with the signal's default action. Resetting it for every test would let a closed terminal end a run under `nohup`. |

## Second readings of the checks that changed with the later fixes

Each was read by someone who had not written it.

| Check | Verdict |
|---|---|
| `TestRenameThatHasComeTooLateForTheContentIsToldOf`, `TestMappedWritesWaitForRoom`, `TestDamageIsToldFromATornEnd`, `TestPowerCutsLoseNoAcceptedEviction`, `TestHasItBeenUnlockedSince`, `TestAnEvictionIsNotCompleteForLackOfMembers`, `TestDirectoryArrivesWhileAFileIsMade`, `TestServiceMovesAPassphraseToTheKeyring` | As strict. |
| `TestDraftOutlastsJoiningAgain`, `TestEvictionLeavesADraftOfTheLatestWrites` | As strict about loss. They now want the draft beside its file, as the manual says. |
| `TestOnlyTheHelloOfProtocol1MeansAnything` | As strict only together with `TestOldAndNewSayWhichToUpgrade`, which CI runs. |
| `TestLeavingWithoutTheContent` | Easier: the other holder was online. That hid [a bug](cache-refuses-handover-of-two-holders.md). `TestLeavingWhileTheOtherHolderIsOff` has the case. |
| `TestUndoFailsUnlessItIsDone` | No longer showed that a start expires history. `TestAStartExpiresHistoryUnprompted` does. |
| `TestSaveThatACheckpointForgotWithoutItsContentComesBack` | Its new restart wrote a file whose absence it was to test. It now has both cases. |
| `TestRestoredDirectoryHasTheLogThatWentWithItsDatabase` | A mutant of `isLeftover` passed it. It has a third case, which catches that. |
| The simulator's `unlistedWithItsFile`, `deniedAsReplaced`, `leadsTo`, and the wider `keptBySuspect` and `onlyNames` | Sound. Each needs the very removal, successor or undo that explains it. The first has no doctored record for a chmod. |
| The folder simulation's `hasOnlyHusks` | Sound, but it skips the comparison for that one step, as the case above it does. |
| `TestTheOnlyHubObeysNoRevokedAdminAfterALoss` | Removed with the fix that it tested, which kept evictions out. The bug is open again, with a script. |
| The third case of the script `admin-not-told-of-only-copy` | The script's mistake. The cache had fetched the file back, and read it with the laptop gone. |
| `onCampus` in `shell/device`, no longer parallel (23042809) | As strict. No bound, seed or assertion changed, and those tests go by a fake clock. [No other package has that mix](tests-failed-on-a-busy-machine.md). |
| The simulator's excuse `lastNameStays` (7fae5a63) | Easier, and removed. It accepted [an open bug](two-names-deleted-apart.md). |
| The simulator's `sentAsReplaced` and `deniedAsDeleted` | Sound. The first needs that no survivor has had the body or its successor. The second needs a deletion, in effect on that device, of the version that the chmod waits for. |
| `TestTreeImportedOnBothIsStoredOnce` (d35c54b6) | As strict. It still fails if duplicates are never dropped. A file that stays open is indeed saved after 2 s. |
| The lab's `operateAsMember` (75f5229b) | Excuses one refusal, by a device that has no membership log and so may take no save. The operation must then pass. |
| `joinDuringUpload`, `askPolicy` (75f5229b), the tests of `lease` | As strict. Only their set-up or a signature changed. |
| `TestUntiedLogIsNotReplayedIntoANewerDatabase` | As strict: without removing the tie it would no longer test its case. That call is now repeated if it is interrupted. |
| `TestRestoreNamesALogThatItReplaces` | It used the mount straight after a command, which only `sync` waits for. It now syncs first. |
| The scripts `old-backup-confirms-lock`, `piped-log-corrupts-database` and `open-file-misses-rename-without-history`, narrowed | True. Each earlier form passes, and each new one shows its bug. |
| The script `rejoin-duplicate-becomes-stale-copy` | Only its description changed. It still shows. |
| Nine scripts that went with their fixes, between 8291d549 and d60e2a14 | Each was run again, and passes. |
| `TestMountGivesErrorsWhileTheIndexIsRebuilt` | It wrote the file that it then leased. A child that a parallel test forked meanwhile would have had the lease refused. It no longer opens it to write. |
| The change to `TestUntiedLogIsNotReplayedIntoANewerDatabase` (1c2544c5) | As strict. The call is set-up, must still succeed, and no assertion changed. It is repeated after any error, and not only `EINTR`. |
| The change to `TestRestoreNamesALogThatItReplaces` (1c2544c5) | As strict about logs: no assertion changed. Its `sync` steps round [a lag of the mount](mount-lags-behind-a-command.md), which the test met only by chance. That has a script of its own. |
| The change to `TestMountGivesErrorsWhileTheIndexIsRebuilt` (540373c1) | As strict. The same empty file gets the same lease, and the test still waits for the device to break it. |

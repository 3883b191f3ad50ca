# The faults that 0.3.0 admitted

A model read the manual, the journal and the tests of 0.3.0, and listed the 146 faults that they admit. Most had no script. This page says what has become of each, in
the words of whoever looked. "By reading" means that nothing was run. A true limit has had no second reader unless its own page says so.

| | The fault | Now |
|---|---|---|
| J1 | A saved file is gone from every device, and nothing that was kept replaced it. | Fixed: `TestASaveThatShowsOnlyHereIsNotDeposited`. |
| J2 | A device lets go of a version although the one that replaces it is unsynced or absent. | The check was wrong, and is mended; its like 7340019170 was the check too. |
| J3 | A device saves a file without having all of its bytes. | Fixed: `TestARestoreOverAMoveNeedsItsBytes`. |
| J4 | Undoing a stolen device's changes (`restore --device`) removes a conflict copy that is another device's work. | The check was wrong, and is mended. |
| J5 | An editor that copies the file to a backup before it saves counts as having read another device's edit, so its stale save replaces that edit with no conflict copy. | Fixed: `TestABackupUnderAnyNameIsNoReading`, `TestAnEditorsBackupOfAnEditIsNoReadingOfIt`. |
| J6 | A disk or virtual machine is rolled back to a snapshot, and changes a unit in three runs before it meets a peer. | Fixed: `TestAHomeThatIsRolledBackUnnoticedForksFromWhatItHasForgotten`. A forgotten change of modes alone still merges, by reading. |
| J7 | After every hub loses its disk, a device does not deposit again all that its later saves build on. | Fixed: `TestWhatAMemberLacksIsDepositedThoughItsCopiesAreForgotten`; outside seeds not rerun. |
| J8 | `recover` cannot take what a removed device left in the depot. | Its seed was the simulator's owner (scene several-leave-incomplete-work); the same message on caches fixed: `TestWhatACacheHasRecoveredIsNotLeftAgain`. |
| J9 | Overwriting, unread, a file that another device has saved only once replaces it with no conflict copy, if it is over ten minutes old or its directory has been listed here. | Fixed: `TestABlindSaveSparesAFileThatHasJustBeenMade`; no listing or age excuses (rest: mv of one process's two files). |
| J10 | `syncfs` and `sync -f` on the mount can succeed with writes not on disk. | Open: by reading only, as hearing-syncfs.md says; the kernel drops the error (true limit), and other kernels cannot be tried here. No script. |
| J11 | A cache drops its copy once two members have read theirs back, but that read can come from the kernel's memory and not the disk. | Fixed: `TestACacheDropsNothingOnACopyThatIsOnlyInMemory` (Linux only). |
| J12 | A save can be called synced with one good copy: the second device has only its header, and a later version that it knows to be damaged. | Open, not reproduced: no code was found that acknowledges a replaced version, and `TestDamagedReplacementIsNoCopyOfWhatItReplaced` passes; no new scenario was run. |
| J13 | A change can be called synced while it still waits on the second device, if that device's answer has over 8,192 parts. | Fixed: `TestNoPartOfALargeReportHasABlockedHeaderPassForFree` (the sender must be upgraded). |
| J14 | A cloned or restored home gives up the other copy's pending save as lost, taking it for its own (`Holdings.unheld`). | Open, not run: a restored home must waive its old self's lost save and cannot tell that from a running clone; a waiver retires nothing. |
| J15 | A change can be called saved a moment before the mark that makes it show is durable, so a power cut then may hide it. | Fixed: `TestAnUndoThatShowsByItsMarkIsSavedOnlyWithThat` (looks at the marks; cuts no power). |
| J18 | Under the hub policy, an old backup copied over a home that has since joined again replaces the keys to its later unsynced saves and ignored files. | Fixed: `TestUnderThePolicyABackupCopiedOverAHomeLosesNoLaterSave` (backup from before the policy; a guarded backup also needs `admin release`, not run). |
| J19 | A cache moves a file that it lacks out of a directory, while the holders delete that directory and purge history. | Fixed while history is on and has room: `TestAPurgeSparesWhatACacheMayHaveRenamed`, `TestHistoryOutlastsItsAgeForWhatACacheMayHaveRenamed`. |
| J21 | Staged work can pass for a mere `git status` and lose to one made apart, if the index is over 64 MiB, is of Mercurial's second format, or is not on a cache's disk. | Open: by reading only (meansSame falls back on the size). No script. |
| J22 | Two devices change a directory apart before either knows it as a unit. | True limit: both changes are plain saves, and may have merged on a third device before any marker exists (units.md). |
| J23 | With history off, a device is lost just as its side of a unit's conflict arrives. | True limit: with history off the common bytes are on no member (units.md). |
| J24 | A copied SQLite log is folded into any database of the same shape, or any version of an encrypted one. | True limit for a plain log (it does not name its database) and a log that comes late; the SQLCipher half is open, not attempted. |
| J25 | An upgrade and a `restore` can fold one SQLite log at the same time, and nothing keeps them apart. | Open, by reading: a start folds before it serves, so only the later pass, as on a cache, can meet a `restore`. Both save against the version that they read, skip a result that is there, and remove the log only if it is unchanged. No test forces the race. The half about a hot journal is not examined. |
| J26 | Writes through a memory mapping are lost with no error if the disk fills after the file is closed and the device is killed, or if power fails within five seconds despite a bare `sync`. | Fixed for the full disk: `TestMappingOfAClosedFileOutlastsAFullDiskAndAKill`; true limit for a bare sync (the kernel neither waits nor tells). |
| J27 | On Windows, a save that fails at close, or a deletion that fails, is never reported to the program. | True limit, by reading windows-mount.md: WinFsp drops the errors of close and delete. Not run. |
| J28 | A lost laptop's deposited work is dropped if every member that could open it is removed before one runs `recover`. | Open for evictions, which warn; not examined further. `leave` first collects such deposits. |
| J29 | After `ln synced new; rm synced` and a restart, an ignore rule that comes late can take the file off the other devices. | Fixed: `TestALateRuleSparesTheLastNameOfASyncedFileAfterARestart` (not with history off, or if the file changed since). |
| J30 | Two stolen members that claim copies they lack can make a cache drop the only one. | True limit, by reading: a liar can pass a proof and then erase. |
| J32 | Damage to the last state of an open file's draft, with a power cut, looks like a torn end. | Open, by reading: the trailer is not synced; a second fsync for each state would close it. No script, not tried. |
| J33 | `dump` piped into `lockbox put -` replaces the file with a part of its bytes if the producer dies alone, or, rarely, after Ctrl-C. The old version stays in history. | True limit: a pipe's reader sees the same end of file whether its producer finished or died. Read, not run. |
| J34 | A clock that jumps ahead thins recent history to one version a day and the last ten. | Open: a fast clock thins as a real day would. Read, no script. |
| J35 | A home that joined again, and took up the hub policy under 0.2.0, keeps `index-*/key`: its decryption seed under the local secret alone. | Fixed: `TestAStartRemovesASpareThatASealedHomeHasKept`. |
| J36 | Unsaved writes that a thief left in an open file take the file's name on every device once the laptop joins again with `--keep-key`. | Fixed: `TestADraftReplacesNothingAfterAJoinThatKeepsTheKey`, `TestEvictionLeavesADraftOfTheLatestWrites`. |
| J37 | A thief's altered client can delete saves that an honest device has yet to make: those in the seconds before a dead link is noticed, or across a break between two other devices. | Does not repeat: `TestThiefCannotReplaceAConnectedDevicesLaterEdits`. |
| J38 | A directory that gives a newcomer a leaver's `externalId`, or reuses the record, reinstates the leaver, whose laptops then unlock. | True limit, by reading: the directory says that it is the same person, and nobody has told Lockbox of a rename from before it was connected. |
| J39 | An admin server restored from a backup answers 404 for people added since. | Open, by reading: an id says nothing of its person, and a directory that is told 404 may send no deactivation at all. The manual says to have it send everyone. No script. |
| J40 | Someone renamed within ten minutes of a sign-on can found a second circle. | Open: its script is among the known issues. No fix tried. |
| J41 | An approval and a refusal that cross can leave a request marked `refused` and carried out. | Fixed: `TestARefusalThatComesTooLateSaysSo`. New, in Chromium: `TestAnswersGivenAtHubsThatAreApartReadCrossed`. |
| J42 | Evicting by name can hit the wrong laptop and leave the lost one a member: after a hub is restored and a member that is as far behind connects, or, with a warning, when one enrolment has two circles and one's keepers are down. | First half fixed: `TestAMemberAsFarBehindAsTheHubsSettlesNoName`. Second half (two circles of one enrolment, all keepers of one down) open, with a warning; an earlier attempt broke eviction in a cut-off site. By reading, no script. |
| J43 | Files that are meant to be ignored, such as `.env`, are sent if they come before their rules: from a script writing into a used directory, in a copy that is cut short, or if `sync` runs during the copy. | Open: unpacking-into-used-directory-sends-ignored (a hold would make an editor's new file wait, which the manual forbids; not tried) and git-stash-all (argued). `sync` during a copy is fixed: `TestSyncSendsNothingOfAnUnfinishedUnpacking`. |
| J45 | A hub that has lost its disk obeys a revoked admin until it hears otherwise. | First half fixed: `TestAnEmptiedHubObeysNoRevokedAdmin`. Second half (a member delivers the record) open: needs countersignatures in the log's format. By reading. |
| J46 | A revoked admin, or the old root home after a rotation, can still write enrolments and so found a circle in any user's name. | Fixed but for unrefilled hubs: `TestARevokedAdminFoundsNoCircle`,...AtEmptiedHubs; rest open: its script is among the known issues. Old root home after a rotation not run. |
| J47 | A thief of the root key who rotates first owns the organisation. | Open, not tried: needs a commitment to the next key (a new format). |
| J48 | Only hubs enforce roles. | Open, not tried: as J45. |
| J49 | Answers that members carry for each other are not signed. | Open, not tried: signed answers need a new format, and a member that lies is outside the promises until it is evicted. |
| J50 | An evicted laptop can still unlock if its keepers are rolled back to snapshots, or two that hold its pieces missed the eviction and all that had it are gone. | True limit, by reading: every hub in reach is byte for byte as before the eviction. |
| J51 | Admins can be told that a laptop is sealed or locked when it is not, if an image of its disk that has an offline allowance is started. | True limit, by reading: such an image is the laptop, byte for byte. |
| J52 | Every home made by sign-on is first written under the local secret alone, so a free disk block may hold keys that let a thief act as the device. | Fixed: `TestASignOnWritesNoKeysWithoutTheirShare`. |
| J53 | A device that wakes, starts or is restored waits only 5 s for a hub, or 0.5 s for members, and then syncs with an evicted laptop that it has not heard about. | Narrowed: `TestAThiefGetsNothingWhileASlowMemberIsOnItsWay`. With nobody in reach the wait must still end. |
| J55 | Bare headers on disk are not verified at start, so one written into a home hides files there and makes peers hang up. | Fixed: `TestAStrikeOnDiskThatItsAuthorDidNotSignHidesNothing`. |
| J56 | Nothing stops a flood of connections. | In part: connections that send nothing give way at a full hub (`TestSilentConnectionsKeepNoAdminOut`). A flood that speaks was not tried, and the threat model still excludes it. |
| J57 | A device of 0.2.1 misses an eviction that only a cut-off keeper has, and hears of no eviction at all after rival phrases have been replaced. | True limit, by reading: a released program cannot learn a new record. |
| J58 | With two hubs, `admin release` run twice, with a different hub down each time, lets an evicted home open twice. | Fixed: `TestReleasesWithEachHubDownInTurnOpenOnce`. |
| J59 | An accepted eviction is gone if every hub loses its disk and the admin's home is restored from before it, while no member has heard. | True limit, by reading: no disk has the record any more. |
| J60 | A device that gets SIGTERM just as it locks does not zero its old memory, which has keys. | Open, by reading (cli/uplock.go restart): between Hold and Erase a signal kills the new image, and the holder exits unzeroed, as a plain stop does. Not run, no script. |
| J62 | A thief who spaces out false dates raises no desktop notice of a mass change. | True limit, by argument only, with no second reader: a thief who stays offline and dates each change after the last honest one sends just what an owner's month away would (notices.md). Nothing was built or run. |
| J63 | A device shows a version that it lacks, and that was never synced, in place of an earlier one. | Fixed: `TestTheRecordMarksNoSaveThatOnlySettledUnderAnother`. |
| J64 | A device serves a version that a synced one has replaced. | Open: cause never found; not examined further. |
| J65 | A unit's conflict that comes through the depot is neither shown nor listed by `conflicts` while the other side's author is off. | Fixed: `TestASideFromTheDepotShowsWithoutItsAuthor`, `TestUnitsByTurnsThroughTheDepot`. |
| J66 | With history off, a device that rebuilds its index during two others' conflict in a unit hides the unit, or shows an old state, until it meets one of them. | Open: recipe in units-under-faults.md; not rerun, no script. |
| J68 | An emptied device that refills from a stale member says "Safe: the folder is empty", and `evict` there does not warn that the target has the only copies. | Fixed: `TestVerdictNamesAnAbsentHolder`. |
| J69 | After `sync --wait all` on both devices, one lacks a directory that the other made during a copy. | Does not repeat: `TestRandomOperationsAmongHeldFiles`, 20 runs of 4 seeds (test with -race, program without), after a change to it. No cause found; its journal page still says open. |
| J70 | A device can show another's Mercurial commit half made, though a unit should show only whole. | Open: by reading, each write under hg's lock is a state of its own. Not run, no script. |
| J72 | A lone device that has lost file headers under a checkpoint forgets the loss once a second device joins. | Fixed: `TestAJoinMakesNoLossForgotten`. |
| J74 | A home restored from a backup serves old files, and denies newer ones, until a member dials it. | Open: its script is among the known issues. One fix failed. |
| J75 | A starting device answers from old data if the member with the news takes over 0.9 s to answer, or over 80 ms when the hub calls it offline. | Narrowed to longer waits: `TestAStartWithNoHubOutwaitsASlowRoundTrip`. |
| J77 | `verify` does not check pins, drafts or the keys of ignored files, so it passes when those are damaged. | Fixed for pins and the ignored files' keys: `TestVerifyMendsThePinsAndTheKeysOfIgnoredFiles`. open: `verify` does not read the draft of an open file (by reading; no script). |
| J81 | `restore DIR` leaves out files that a program deleted within a minute of saving there. | Open, stopgap: such files are named and the command fails (`TestRestoreNamesTheLaterDeletionsThatItPassesOver`). The `--at` half is not examined. |
| J82 | After an undo, two sides of a conflict came back swapped. | Swapped sides do not repeat: its script, once. The other two not examined. |
| J83 | A hub that is cut off while running lists the fleet as of the cut, and can call a newer user unknown. | Removal fixed: `TestHubsThatAloneHaveACircleAreNotRemoved`. Listing as of the cut: by reading, such an answer names the absent hubs; not run. |
| J84 | Two staff lists joined into one file can offboard the wrong column, such as the managers, if the second header looks like a row. | Fixed for lists with known logins: `TestNobodysRowIsPassedOverOrReadUnderOtherHeadings`. |
| J85 | Two admins who confirm within one round trip evict a circle's last two devices with no warning. | Fixed: `TestOfTwoAdminsWhoConfirmAtOnceOneIsWarned`, `TestAdminsWhoConfirmListsAtOnceAreWarned`, `TestTheConsoleWarnsOfAnotherAdminWhoIsConfirming`. |
| J86 | The API's `move` replaces an absolute symbolic link to a directory, where it should move the file into it. | `mv` fixed: `TestMoveFollowsAnAbsoluteLinkToADirectory`. Open: the API's `move`, since the device would have to read its own mount. No script. |
| J88 | With four hubs up and 300 ms away, `evict --dry-run` said "2 of 4" and exited 3. | Fixed: `TestADryRunWaitsForFarHubs` (shows both behaviours). |
| J90 | A hub whose clock was ahead makes devices seem to have been in touch later than they were. | Open (believing a device's clock would let a thief blur the answer); the 0.2.1 half is a true limit. |
| J91 | A call into the sync core never returns. | Fixed: `TestTheDepotSessionRestsAfterADueVersionIsForgotten`; one more harness deadlock fixed. |
| J92 | In the run of 380,000 devices, 2,586 saves were never called deposited, 21 were never called synced, and 1,386 were late at the next device. | Open: did not repeat with 24 starved devices. |
| J93 | A hub that comes back under a large fleet reaches its limit of 20,000 open files. | One cause fixed: `TestACrowdInLineLeavesFilesForAnEviction`. The large run was not repeated. |
| J94 | `admin hubs replace ADDR ADDR` on an organisation's only hub erases every unlock share. | Fixed: `TestTheOnlyHubKeepsItsSharesForItsNewKey`. |
| J95 | A device stayed locked with two keepers in reach. | Fixed: `TestTwoKeepersThatAreApartUnlockAMember`. |
| J96 | If two of a circle's keepers restart together while the third is down, they serve no depot until it is started or removed. | True limit, by reading: both may be from snapshots, and the eviction only on the third. |
| J97 | After all hubs are emptied, sign-on waits for every token with the role `admin` to refill. | Open, by reading: a refusal that names the tokens; starting their server ends it. Not run. |
| J102 | With two sites, one has two of a circle's keepers, so losing it locks those users out. | True limit, by argument: if each of two sites could unlock alone, the one that missed an eviction would unlock the evicted laptop. The manual asks for a third site. The half about 0.2.1 is not examined. |
| J103 | Outside Linux, no new connection is made on a path that silently drops packets over 1,200 bytes. | Open: its script is among the limits. No fix tried. |
| J110 | A home whose only segment is one unreadable block does not start. | Open: one unreadable segment cannot be told from a disk that is away. Read, no script. |
| J111 | `admin serve` ended by itself during a trial under faults. | Does not repeat: the server outlasted 28 kills, emptyings and freezes of hubs, and freezes of itself, in 100 s. `SIGHUP` ends it with no word, which fits the guess. |
| J112 | Rewrap within 10 minutes: three took 10 to 12 minutes in the run of the whole fleet. | Open: as J92. |
| J114 | Agreement within 60 seconds: two devices with no hub that evict each other while apart never agree. | True limit, by reading: the owner's record and a thief's are the same bytes. |
| J115 | Real devices are dropped: an eviction by id through a restored hub voids the joins that the target has sponsored since. | True limit, by reading: a join that the eviction does not cite looks like a thief's. |
| J116 | A network failure in `join` leaves a member that never ran, and files are wrapped for it until it is evicted. | True limit, by reading: the last message can always be lost. |
| J120 | A copy onto the mount needs up to 64 MiB more than its size. | Open, by reading: every-write-is-drafted.md has the failed attempt. It is a clean ENOSPC. Not run. |
| J123 | Conflict copies appear with no concurrent edit: after overwriting a file last read before a restart, `borg list` during another's backup, `git rebase --abort`, builds by turns, or upgrading a device that is merely behind. | In part: version control's copies of clean files are fixed (`TestVersionControlReplacesWhatItHasOnRecord`); builds by turns are the accepted cost; the others not examined. |
| J124 | Under the hub policy, one power cut or flat battery makes `admin locks` answer `unknown` for that device until it joins again. | True limit, by reading: a power cut and a started image look alike, and `unknown` is honest. |
| J125 | A device that full hubs refuse confirms no eviction, so that stays `accepted`. | Open, by reading: `accepted` is true there, and a full hub's refusal is a refusal. Not run. |
| J126 | The simulator fails 11 of 100,000 fresh schedules, none traced. | Open: no clean 100,000. |
| J128 | Four more excuses accept a file that is listed with no content, or a version let go, after only a deletion and a change made apart: `movedAsDeleted`, `deletedFirst`, `deletedApart` and `namedAbsent`. | Partly: the loss behind movedAsDeleted is narrowed in the product; the four excuses are as they were. |
| J129 | The simulator owes a deposited save only if every other member kept its disk, which is less than the promise. | Partly: some excuses are narrower; no units, withheld files or mount in the simulator. |
| J133 | The outside check failed when a device listed a file whose content had yet to come, evicted its author and stopped listing it. | Open: seed 7320024029 looks the same, and is among the known issues. |
| J135 | `TestConsoleShowsRisksAndOffboards` failed just after an offboarding. | Does not repeat: 80 runs of `TestConsoleShowsRisksAndOffboards` with -race, at a load of about 190, all passed. Not traced. |
| J141 | `TestUnits` can fail by its own fault: it counts a state as saved after a call that wrote nothing. | Open: by reading, unitSchedule.change still owes a state after a call that wrote nothing. Test unchanged. |
| J142 | `test/foldersim` excuses a listed file that vanishes during an unrelated call, if its content never came and its author lost power (`dropLost`). | Open: by reading, dropLost is still there. Test unchanged. |
| J144 | The test of the fleet's counts compares only while two recounts agree, after a mismatch that was not traced. | Does not repeat: 15 runs of `TestQuickAnswersEqualARecountUnderFaults`, as it stands, passed. The mismatch was a contact time a second apart, and is still not traced. |

## Not examined

| | The fault |
|---|---|
| J16 | A synced rename was undone after two homes were restored from backups. |
| J17 | A device that had just joined again was counted as the holder of two files. |
| J20 | After an eviction and a new join, LevelDB's last unsynced writes are in an `unfinished` file beside the store, and in neither side of its conflict. |
| J31 | A kill just after a store found that a backup had mixed its packs may forget that. |
| J44 | A copy's ignore rules are missed if the program has over 128 open files, or the source is a file system mounted inside the folder. |
| J54 | A stolen member can invent millions of chains, until a checkpoint or report is too large to pass between the survivors. |
| J61 | A plaintext marker was found in two homes. |
| J67 | `sync` can report success on a device that is still catching up. |
| J71 | `git fsck` found commits missing while two devices worked in one repository. |
| J73 | For the first 4.5 s that a keeper is cut off, `sync` and `recover` take the depot's listing for complete. |
| J76 | `status` can say safe for some seconds after an fsync of ignored files has failed. |
| J78 | A power cut during a purge or an eviction replays bare headers, which can show a unit in a state that no device had. |
| J79 | A device that has lost its content lists a file with its old mode after a synced `chmod`, until the bytes are back. |
| J80 | After some 64 saves of a file, an older version or the other side of a conflict may stand in for it. |
| J87 | With both devices at work in one unit, programs got needless errors: `EAGAIN` from `.git`, `ENOENT` for borg's lock, and git's "Unable to write new index file". A plain stop once logged "no longer a member" for a file being closed. |
| J89 | A device that fills from the depot says that files have no second copy when they do, if their holder has left no note. |
| J98 | Devices that never meet can stay behind: a synced file of over half the depot's quota needs a meeting, and so does a device that wants a lost header. |
| J99 | A file is never passed along two caches in a row, so a device behind them cannot read it. |
| J100 | On older kernels a frozen device may hold up `sync` for the whole machine. |
| J101 | A device that is killed during a copy from an overlay stacked on its mount can wedge: `cp` hangs, and `up` refuses until `umount -f`. |
| J104 | A program that takes every byte of a full disk as it is freed drains the reserve. |
| J105 | After an unmount under load, the next start did not mount. |
| J106 | `sync` waited about 60 s with every member online, after one flipped byte on a cache. |
| J107 | `--timeout` does not fire on a stuck wait while other large saves keep flowing to that member. |
| J108 | A name with hundreds of conflict copies takes tens of milliseconds to change, and looking up each copy is quadratic. |
| J109 | With five other addresses on a machine, as with Docker networks, an invite can lack the one that works. |
| J113 | Rewrap within 10 minutes: on a btrfs that another program keeps full, an evicted device's wraps stay if the store is in a snapshot or was written by 0.2.1. |
| J117 | Undoing a thief's changes does not reach back past a unit's conflict or the upgrade. |
| J118 | A cache of 20 MB held 73 MB after 15 s. |
| J119 | A pin is lost if its file is renamed, deleted and written again while a cache with no history is off. |
| J121 | Another device's ignored files do not follow a directory that is moved into or out of a unit. |
| J122 | Deleted or renamed names come back when an evicted device joins again: both names of a file that it renamed offline, and a large deleted file if its home dates from 0.1.x. |
| J127 | The simulator accepts 29 named excuses. |
| J130 | The judge excuses a lost deposit if any other member was lost too. |
| J131 | The judge lets any earlier trouble of a hub in the round excuse a device's wait for its keepers. |
| J132 | The outside check caught a build that drops a copy on one yes in only 1 run of 6, and one that calls one copy synced by a single violation. |
| J134 | `TestPromisesHoldFromOutside` found a rename undone after a device joined again. |
| J136 | `TestEvictionUnmounts` fails on the Windows adapter over libfuse: a cached read is answered after the eviction. |
| J137 | Under Wine, `TestResetDiscardsWhatTheKernelHolds` fails under load, and evictions rely on that reset. |
| J138 | `TestLargeSaveLeavesOnceAndIsPassedOn` was loosened, since half of a save is sometimes sent twice. |
| J139 | `TestACacheKeepsWhatWasLastRead` failed: a file that had just been read never became local. |
| J140 | `TestPowerCutsLoseNoSyncedWrite` failed once, and that stays unexplained. |
| J143 | Three tests of sleep try again with a new file, and would miss an occasional stall. |
| J145 | `TestSmoke` no longer tries a join against an eviction, or two lost disks in a circle, after failing on starved cores. |
| J146 | Tests skip in silence without root, FUSE, loop devices, birth times or the older releases: power cuts, full disks, `syncfs` and upgrades. |

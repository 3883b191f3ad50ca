# Schedules of the simulator that fail

But for the seeds from 7310000000 to 7339999999, this page is as of 0.2.1. [Local links](../local-links.md) says what format 4 has changed.

**Partly open.** None of the open schedules that have been traced loses a save. **Found by** sweeps of fresh seeds. Replay one with `lockbox-lab sim --trace --seed=N`. A change to the product can shift a schedule, so each names a commit on which it failed.
Each fix was tried on that commit too, since a pass on a later one proves nothing.

## Open

A sweep of 100,000 seeds from 8200000000, with 10,000 of each of the three scenes, had 18 failures. It ran in batches on the builds from fc026256 to 51777c59.
The sixteen in the table still failed at 9b1f5711. The fixes from 8200068583 on were also tried there.

Two open ones repeat only up to fb07d6dc, since later changes have shifted their schedules, and not because they were mended: 8600004891, and 9400003517 of `tight-three`. They have no script.

| Seed | Fails with | Outcome |
|---|---|---|
| 8200049369, `half-told-hard` | An undo does not list a file that goes | **Open.** Striking half-sent files frees the suspect's own deletion of a file that it had made. Only another's chmod goes with it. The list is wrong, so the check stays as it is. |
| 8200001346 | A deposited save is gone | [Fixed](deposited-edit-outlives-its-base.md). |
| 8200001479, 8200073847 | A false mark of synced | [Fixed](record-marks-a-save-that-only-settled.md). |
| 8200042026 | A deleted version is back | [Fixed](refill-takes-an-editor-for-a-tidier.md). |
| 8200034983, 8200078574, 8200082345, 8200093665 | A device goes on failing to recover | [Fixed](members-saves-dropped-with-their-carrier.md). |
| 8200029188 | An undo lists a removal that it does not make | [Fixed](undo-lists-a-name-that-a-move-keeps.md). |
| 8200068583 | A change is called deposited, and does not show | [Fixed](deposited-on-a-part-of-a-report.md). The guess that an eviction caused it was wrong. |
| 8200097903 | An acknowledged chmod would not survive a power cut | [Fixed](rename-of-placeholder-undone-by-restart.md). It was on the disk, and waited. |
| 8200072535 | A replaced version is back, as a conflict copy | [Fixed](disputed-version-rescued-too-soon.md). |
| 8300000131, of a later sweep | A save shows ahead of an earlier one | [Fixed](torn-envelope-revived-by-a-later-mark.md). |
| 8600018557, at 1b88e08b | `sync` says that a file has no copy | [Fixed](metered-sync-calls-a-replaced-file-lost.md). |
| 8600003627, 8600004891, at 049d5407 | A deleted or replaced version is back in a moved directory | **Open.** The mover refilled the directory as it had it. In the first it keeps no history, and in the second a checkpoint had forgotten the edit and the deletion, so by the traces it cannot tell that the file was deleted by itself. Nothing is lost, and [no rule can tell](refill-keeps-a-file-that-a-checkpoint-removed.md). |
| 9300020149, `half-told-hard`, at dccc5580 | The same | **Open,** and by the trace the check's. One device deletes a file, and its directory 0.7 s later, while another moves that, so the file is meant to return. The mover puts back the deleter's last edit, which had yet to show there. `whyRefilled` allows only the version that the mover showed. |
| 9300001311, at 0b33c947 | The same | The check. One device moved a name under which three directories had merged, while another deleted two of them, and rightly refilled both. The record had only the id of the third. `deletesMoved` now also accepts a deletion and a move that replace the same version. It has a doctored record. |
| 8600106373, at 4e5fa3fb | The same | [Fixed](refill-takes-an-editor-for-a-tidier.md). A subdirectory passed for a save that may have had the file's bytes. |
| 8600053269, `half-told-hard`, at 889d94c1 | The same | The check. A device deletes `a/c`, and `a` 17 ms later, while another moves `a`. That cannot be told from `rm -r a`, so the deleter refills both, as it is meant to. The mover had never had that version in effect, and had deleted an earlier one. `whyRefilled` now accepts that if the two deletions are one program's, with no change between them, and their author has made the refill. It has four doctored records. |
| 8700500155, `tight-two`, at 7c8f320e | A small save is not called deposited | [Fixed](stand-in-misses-a-deletion-that-waits-here.md). |
| 8510015558, `tight-late`, at 7f402411 | A file has not come after 22 rounds | [Fixed](unfilled-device-keeps-its-earlier-saves.md). |
| 8510010848, `tight-late`; 8510010876, `tight-spare`, at 7f402411 | A small save is not deposited; the spare delays a file | [Fixed](room-that-was-never-taken-keeps-a-save-out.md). |
| 8510010342, `tight-three`, at 7f402411 | Parcels go on long after the last save | The check. History had expired, and a device proposed a checkpoint, which check 5 allows. It could open only parcels with a slip for the anchor, and took any other for work. It now opens them with any recipient's key. |
| 8600110147, at 7f402411 | A change is called deposited, and does not show | The check. Its author has been cut off while one member was evicted and another left, and both have joined again, so its slips are for tenures that have ended. The excuse `nobodyToCollect` saw a leave only until the key joined again. A second reader agreed that both end a tenure. The same test now also fails a device that admits what was sealed before such a leave. |
| 8800020830, at de4bc609 | A replaced version is back, as a conflict copy | **Open**, like 7710008494 below. A moved directory was refilled, and an edit of one of its files came two minutes later. By then no history said that the file was a refill and not a user's restore. Both stay. |
| 8800015373, at c7b8fdbf | Content is due at the depot, and not in stock | [Fixed](unfilled-device-keeps-its-earlier-saves.md). |
| 8600046834, at 0777c7ce | An undo does not list a file that comes back | [Fixed](undo-lists-the-losing-rename.md). |
| 8700002845, at 7d6640fe | Devices that meet in pairs are not level after five rounds | [Fixed](question-is-renewed-before-its-answers-count.md). |
| 8300031174, at 15696bd0 | A rename is gone | The check. The renamed bytes were on their author's disk and in the depot, and both were erased. The rename is said again on the file's earlier bytes, so nothing lists the lost ones. `whyBytesLost` now also takes a rename whose bytes were on one device and have been waived. It still needs a fault that struck them, and has three more doctored records. |
| 8600100021, at 4ee60b32 | A change of mode is called deposited, and does not show | [Fixed](change-of-mode-deposited-ahead-of-its-bytes.md). |
| 8600105828, at 9ae53783 | The devices never go quiet | [Fixed](merge-undoes-a-complete-deposit.md). |
| 8600027151, at af5cf34b | A change is called deposited, and does not show | The check. The verdict was true, six seconds earlier. It named two holders and so was left to the checks of synced, which the save was not. Such a verdict is now rehearsed at once. |
| 8600058693, at 6faf30e4; 8600066128, at bded62e2; 8600069694, at 5cf5f5f7; 8600072665 and 8600073677, at dafb59d9 | The same | The check, since it rehearses such verdicts. In each a stolen member claims a file that it lacks, which passes for synced, as the threat model allows. It has the file's new directory and does not claim that, so the save is deposited and not synced. Only claimed bytes were excused. Headers now are too, if the verdict names no holder but liars. The depot's rooms, marks and parts play no part. |
| 8600050842, at 889d94c1 | A recovery is called incomplete | The check. A cache has no room for a replaced content that was deposited without its header, and says so. `checkIncomplete` knew only the current ones. |
| 771057, `stocked`, at f4c9187e | An inventory is never up to date | [Fixed](inventory-pause-outlasts-a-full-disk.md). |
| 9130000013, `mishap-three`, at f4c9187e | A save shows ahead of an earlier one | [Fixed](lone-machine-waives-too-late.md). |
| 9130000106, `stocked`, at f4c9187e | It hangs | The simulator. A run was killed in a commit's fsync, and the device's next run finished the rescue inside that fsync. The old run's call was then resumed, and waited for the commit below it on the same thread. `block` now remembers that its call is a rescue. |
| 9200000913, `stocked`, at 10ed7979 | A last rescue lacks a conflict copy that the members have | By its trace, [fixed](a-carrier-that-was-thought-lost-stays.md). A device that joined again brought a version back, and that carrier was waived. The original then showed, and its chore found no carrier to strike. The carrier's bytes turned up 3 s later, and an edit of the original then left it as a spare copy. The rescued machine has the carrier in its history, under a strike of its own, as the chore intends. |
| 9200001978, `stocked`, at 10ed7979 | A device is never filled | [Fixed](take-outlives-its-standby.md). |
| 9200004107, `mishap-three`, at 67bbee38 | A machine still believes a mark | [Fixed](last-fetch-of-a-rescue-stays-due.md). |
| 9200008992 and 9200008466, `mishap-three`; 9200008943, `stocked`, at 152a967a | A kept file does not open; a long hold of the lock; a small file is not kept | Fixed: [the first](inventory-stops-fetching-too-soon.md), [the second](unreadable-history-is-deposited-without-end.md), [the third](inventory-gives-up-on-chunks-that-go-twice.md). |
| 9200009970, `mishap-three`, at 152a967a | A rename is undone | [Fixed](a-lost-files-rename-outlives-it.md). |
| 9200001456, `mishap-three`, at 10ed7979 | A file that nobody has is listed on an inventory's word | The check, which is not mended. A checkpoint vouches for a file that only the lost devices had, which the check allows. The rescued machine's user links it, and the check does not know the link for the same bytes. |
| 9200002515, `rescues`, at 10ed7979 | A change of mode is gone | The check, which is not mended, and no rescue has a part in it. The file's unsynced bytes went with their author's disk and an emptied depot. The change of mode was said again on the earlier bytes, and shows. |
| 9300008749, at 0b33c947 | Two devices show different folders | [Fixed](sponsor-killed-at-a-join-withholds-marks.md). |
| 9300021420, at b4778bb1 | A recovery is called incomplete | The check. One removed device had deposited a file's bytes, and another its header. `recover` said so and named the second, whose parcel the owner then discarded. The bytes are rightly called incomplete from then on. `checkIncomplete` counted carried bytes only if their header was in effect, and now also if it is neither here nor in the depot. It has two doctored records. The seed passes at that commit with the change, and has shifted since. |
| 9300017779, `half-told`, at b66f31c1 | A link shows ahead of its program's earlier patch | The check. An edit of 1 MB had been deposited as a difference, in a quota of 3 kB. Another device then deleted its base, so it [had to go again whole](deposited-edit-outlives-its-base.md), and did not fit. The patch waited for it, and the link passed both, as a program's saves may. `noteSlow` took no save for slow once it had been deposited. It now does if its author has heard that another device has replaced the version that it was edited from. It has four doctored records. |
| 9400003517, `tight-three`, at 0b33c947 and b66f31c1 | The spare delays a file | **Open**, and only a delay of synced files. A device wakes and deposits copies that another has asked for, while it is still collecting six files. A copy's worth goes by the latest note of a member that waits for it, and this one has yet to leave its note, so its own deposit displaces those six. That happens without the spare too, but one of them has then just come. Holding back copies until the collection is over may mend it, and was not tried. With check 4 off, the devices reach one folder by turns. |
| 9400008537, `tight-three`, at 363ce79c and b66f31c1 | The same | **Open**, and only a delay of a synced file. A copy of 106 kB for one member displaces one of 42 kB for a member that has been off longer, as the order of worth says. Without the spare a part of 60 kB is sent instead, and the smaller copy stays. It seems that one more part had given way earlier, so that the larger copy just fitted, but that was not confirmed. With check 4 off, the devices reach one folder by turns. |
| 9300027174, at 47f38124 | A deleted version is back in a moved directory | [Fixed](second-move-refills-again.md). |
| 9300034145, at c1861094 | A change is called deposited, and does not show | The check, which is not mended. The save follows others whose bytes a member had reported. That member's content was then erased, and it had not said so, which is outside the promise. With its disk as it was before, the rehearsal shows every save, with no excuse. But the save had been replaced and went as a bare header, and `explainsEach` wants a fault for that header too. It should pass over a bare header whose successor is there. |
| 9400017472, `tight-three`, at c1861094 | The spare delays a file | The check, which is not mended. Two files differ in size by a byte, and only one fits whole. With the spare the sitting begins with one, and without it with the other. Why the choice differs was not traced. With check 4 off, the devices reach one folder by turns. |
| 9300040012, at c1861094 and 4754ce9f | A synced save would not survive a power cut | **Open**, and no loss. A device takes some saves, and then a checkpoint of which two versions have yet to come. The saves show, and their author calls them synced. They replace versions that the checkpoint covers and that this device has itself replaced, so a replay stages them, which the first run had not. After a power cut they are whole on the disk, and wait until the rest of the checkpoint has come. With the power really cut there, the schedule passes every other check. No fix was tried. |
| 9300043465, at a8f7a82e | A deleted version is back in a moved directory | **Open**, and by the trace the check's, like 8600053269. A device deletes `b/a`, and `b` 0.2 s later, while another moves `b`, so the deleter refills both. It has restored another file between the two deletions, and `whyRefilled` allows no change between them. |
| 9300057528, at 4754ce9f | An undo takes a file that is none of its suspect's doing | **Open**, and by the trace the check's. The suspect had moved a directory while the undoing device deleted it, and had then refilled it. The undo takes back the move with the refill, which leaves that device's own deletion. The check does not count the refill as the suspect's. |
| 9300063867, at 4754ce9f | A replaced version is back, as a conflict copy | **Open**, and only a spare copy. One device moves a directory, a second deletes it, and the mover refills it. Neither has heard that a third has edited a file there, so the refilled version stands beside that edit. |

For 0.4.0, 72,000 seeds from 9300000000 gave 104,400 schedules, with 7,200 of each of the three scenes, on builds from 0b33c947 to d370684e. Eleven failed, and are in the table. None lost a file.
Another 47 hung, and so were not judged: for an hour the simulator ran a job inside a lone sponsor's commit, on its one thread. Of 20,000 `tight` schedules from 9400000000, three failed, each for a file that came a sitting late.
| 8200088666 | A change is called deposited, and does not show | The check. The only other member was put back from a backup and had not said so, which took three headers. In the rehearsal it then refused the 31-day-old parcels that follow those, and the check wanted a fault for them too. `whyOrphaned` goes by what the depot had before. |
| 8200059879, 8200095699, `half-told-hard` | An undo's version is gone | The check. One holder of the bytes lost them, and the other was evicted. `broughtBackThenLost` counted only lost disks, and now also a removal since the undo. |

8200004231 hung in the simulator itself: a rehearsal took a checkpoint without claiming the store. That is fixed, and `TestARehearsalTakesACheckpointWhileACommitIsDue` holds it.
8200006966 was the check: a put had kept a chunk of an unrelated text, and the excuse for a restored member did not know. `TestAPutIsKinToTheTextWhoseChunkItKeeps` holds that.

These are older:

| Seed | Commit | Fails with | Cause |
|---|---|---|---|
| `TestUndoOfRandomChanges` 3977 | 80268bb | a conflict copy of a linked file lacks one name after two undos | The thief set the copy apart under fewer names, and then deleted it. An undo from too late a time puts that back in the name of the copy's first author, so a wider one takes it for honest work. A version names one device that answers for it, and here two do. Tried: taking for the thief's whatever puts back its echo, while the original is in history. That mends the seed, and 12,000 pass. But by reading, it strikes the copy even where the original cannot return for want of its content, so it was left out. |
| `TestHonestDevicesInAnyOrder` 29493 | 80268bb | a write to one name of a linked file swaps two sides under another | Sides that were made apart had different orders under the two names. The write gives them one, on purpose: see `Plan.ledBy`. Every side stays. |
| 7400118447 | de8bb129 | a parcel never leaves | It has one chmod, whose bytes went with two evicted devices. The two that are left never meet. A device keeps a parcel whose base it lacks while any member is away, since that one may have it. It costs 652 bytes of quota. |
| 7400126281 | de8bb129 | a metered device has let go of a file, though what replaced it is not here | It had deleted the file, and a move that was made apart kept it. A synced edit then replaced that move. Only an edit is kept to stand in, so the device could not read the file offline. Others had it, and nothing was lost. No fix was tried. |
| 7710008494 | The same | a replaced version is back, as a conflict copy | The refill of a moved directory stands beside an edit that came an hour later. The mover's history had expired as the edit came, so the refill could not give way. Both stay. |
| 7330015666 | before b93f2542 | a device cannot recover what a removed one has left | Not traced. |
| 7310036538; 7330012447 | 959ed9aa; before b93f2542 | a deleted version, and a replaced one, is back in another directory | Not traced. The five like them below were all refills of a moved directory. |
| 7330025531 | b93f2542 | not recorded | Not traced. |

The seeds of the last three rows have shifted since, with no fix. The commit before b93f2542 is not in the history, and lacks one mend to a check.

## Fixed in the product

| Seed | Commit | How it showed, and the cause | The fix | Test |
|---|---|---|---|---|
| 3933 | 80268bb | A patch showed ahead of the same program's earlier change. A header does not list among its needs the version that it replaces. A checkpoint had forgotten that one, so nothing tied the patch to the staged changes which it followed. | A version waits for the checkpoint if it replaces one that is covered and not shown, as it did if it needs one. An edit that was made apart may now wait for the rest of a checkpoint. | `TestAnEditOfADeadVersionWaitsForTheCheckpoint` |
| 332116 | 0bc97ac | A refilled device served a version that a synced put had replaced. It had that put's header and mark. Its source left, and the other member had never been heard, which counted as holding nothing. | While a save waits that is known to be synced, the doubt lasts until every member has been asked. Going by the member's reported headers failed: a half-finished exchange has those and not the content. | `TestEvictingTheSourceOfARefillEndsNoDoubt` |
| 771001676 | 80268bb | A rename was called synced with one copy. A move whose bytes nobody holds counts a peer's header as enough, and a move that its author had yet to commit passed for one. | That no longer covers a move whose bytes are here. | `TestMoveIsNotSyncedByOneHeaderWhileItsAuthorCommits` |
| 790003461 | e047999 | A cache lost bytes of a file as it was being written. The writer shared chunks of its base, of which the cache had a part and meant to keep none. It pinned that base after a collection had done its marking. | Reading a chunk keeps it through a collection that is under way, as asking for it did. | `TestCollectionKeepsWhatIsReadMeanwhile` |
| 930003996 | 0bc97ac | A rename and a deletion of a linked file's names were undone. One device had joined again and brought the file back. A second one then added each name that it knew. | It adds no name that the file has, or has lost. | `TestSecondDeviceToReturnGivesNoLinkedFileItsOldNamesAgain` |
| 918010946; 2043448 | 0bc97ac; ada6498 | History was out of order. A checkpoint listed a version that came after its waiting successors, and a later one forgot the stub between them. | A version that came after its replacer goes by its date. | `TestOvertakenVersionIsOldOnceTheStubAboveItIsForgotten` |
| 790007995 | 75f5229b | History was out of order. A device got two new versions from a checkpoint, then an old one, and only then the stub between them, which was later forgotten. The old one was neither late nor overtaken by what replaced it. | The old one names the stub as its replacer, and the new one replaces that. History follows this link, whether the stub is here or not. Across two stubs that are both forgotten there is still no link. | `TestVersionThatCameBeforeItsStubsIsOlderThanWhatReplacedThem` |
| 881002810 | 575cd846 | A cache removed one name of a linked file, and the name stayed. | See [its entry](cache-keeps-a-removed-link.md). | `TestOfflineCacheUnlinksAFileThatOutlivedItsDeletion` |
| 1310006369 | 7bf229c3 | A new device served a version that a synced put had replaced. | See [its entry](device-in-doubt-passes-for-a-witness.md). | `TestDeviceInDoubtIsNoWitness` |
| 77312611 | e8f41a41 | A deletion, and the patch that it replaced, were called synced while they waited on the second device. | See [its entry](early-news-passes-for-a-copy.md). | `TestHeaderThatEarlyNewsCoversIsBlockedUntilTheAnswer` |
| 91736177 | 8c4f2312 | The saved rename of a placeholder did not show after a power cut. | See [its entry](rename-of-placeholder-undone-by-restart.md). | `TestSavedRenameOfAPlaceholderThatWasListedLateShowsAfterAKill` |
| 7310036784 | 959ed9aa | The same, where the placeholder followed a group. | See the same entry. | `TestSavedRenameOfAPlaceholderThatFollowsAGroupShowsAfterAKill` |
| 7320004860; 7330022023 | fbed0e5e | A save was called deposited on the slip of a device that had been removed and had joined again. | See [its entry](slip-outlives-its-tenure.md). | The scene `slip-outlives-its-tenure` |
| 7330016431 | fbed0e5e | A deletion was called deposited, and waited on the others behind a bare header. | See [its entry](deposited-after-a-save-that-settled-alone.md). | `TestADeletionThatWouldWaitMakesNoChangeDeposited` |
| `TestUndoOfRandomChanges` 13215 | 80268bb | An undo brought a conflict back without its mode. A rename had taken both sides and left their touch, which then had no name, and so no place in history. | The touch goes with the last side. | `TestUndoReturnsTheModeOfAConflictThatWasMovedAwayWhole` |

## The check was wrong

| Seed | Commit | What the trace shows | What is now accepted |
|---|---|---|---|
| 3777 | e7407cf | The rename is on the disk, and waits. It is of a placeholder whose author has since been evicted, and such a file leaves the folder with its moves until its content comes. | The excuse `unlistedWithItsFile`. |
| 2032272 | ada6498 | The same, with a chmod. | The same. |
| 375 | df14da8 | The denied name is an editor's temporary one, which a later save had renamed away. The device has only the first save's header, and doubts the new name. It answers as it did before its content was erased. To doubt the whole folder instead would stop a new device for as long as a download takes. | The excuse `deniedAsReplaced`. |
| 770009671; 2051010 | 80268bb; ada6498 | One device undid its own saves of a file, and put back another's move of it. The other then undid that move, which was all that kept the file. | `keptBySuspect` also covers a move that an undo has put back. |
| 2031083 | ada6498 | A returning device's file was overwritten twice before it joined once more, and the last text is in the folder. The check followed only one replacement. | It follows the chain: `leadsTo`. |
| 2006591 | ada6498 | A returning device brought one name of a file back as a link to the circle's newer bytes, and another as a copy. Both name the same origin. A user deleted the copy, and the link, which was there all along, passed for its return. | `onlyNames` also covers a deletion, if file, bytes and path all differ. |
| 1100006931; 1200001229 | 75f5229b | The check counted a bare header as a version that had reached a device. The author sent only that, since it had replaced the version. In the first it was evicted before the successor left, and brought that back. In the second a power cut tore both, and neither had been called saved. | The excuse `sentAsReplaced`. It needs the author's successor, and that no survivor has had that or the body. |
| 1100015219 | 75f5229b | On a device whose content was erased, a synced chmod waits for its file's bytes. A user there deleted the file's directory, and the file would be gone with the chmod too. Until then it was listed with its old mode, which the check has always accepted: see [the leads](../leads.md). | The excuse `deniedAsDeleted`. It needs a touch, and a deletion on that device of the version that it waits for. |
| 88151338 | 8c4f2312 | A device undid its own unsent save, and the undo waited for the earlier bytes. It joined again and got those, so the file was as the undo asked. The undone save is not in history, as no replaced save of an earlier tenure is. The seed fails since 4ee9d37c, which only shifted it: the scene `undo-waits-over-a-return` fails alike on a63074bc. | The excuse `undoneBeforeItReturned`. It needs that device's undo of that version, and the bytes that it put back in the folder or rightly taken from it. |
| 88150221 | 8c4f2312 | A cache linked a synced file that it lacked, and that only a move kept. That is written as an edit. Since c4460384 it [needs no content](cache-keeps-a-removed-link.md), on purpose, and the check had not followed. The scene `cache-renames-what-a-move-keeps` passes on a63074bc, where the cache fetched first. | The excuse `standsForAMove`. It needs a change of names or mode to bytes that could pass for synced, which replaces a move of them and no other bytes. |
| 7320018553 | fbed0e5e | The parcel was whole at one keeper. The other lacked something that it needs, and took it only on a second visit. The rehearsal made one. | The rehearsal repeats a visit that has failed, once. |
| `test/foldersim` 1284 | 80268bb | A directory was moved over one that had only a deleted directory in it. That had stayed for an ignored file, which was gone. The model already let such a directory go as a call begins, but only if it was the target. | `hasOnlyHusks`. |

The excuses `sentAsReplaced` and `deniedAsDeleted` were each tried on the commit of its seed, and have doctored records. A third, for seed 915000003, was taken out by its second reader, since it accepted [an open bug](two-names-deleted-apart.md).
Three broken products fail the very same seeds with them as without:

| Fault | Schedules | Fail | Of those, by the check that changed |
|---|---|---|---|
| The mutant `checkpoint-too-early` | 54 | 22 | 3 |
| `Unshown` notes no name | 600 | 2 | 1 |
| `keptNames` ignores lost names | 600 of `working-apart` | 15 | 15 |

So do two more, with and without `standsForAMove` and `undoneBeforeItReturned`. The mutant `change-without-fetching` fails 19 of 200 schedules of `three-caches`. A `copyStray` that brings back no new file fails 2 of 200 of `returning`.
Their second reader found both as narrow as their seeds need: the first wants the device's own undo of that very version, and the second refuses any change of bytes.

A stricter check, that no deleted link is back under any version, failed 3 of 7,000 schedules. In each an edit that was made apart had outlived the deletion of the whole file, as it should.

## 100,000 schedules at 7c7dcb36

21 fail, of those from 7340000000. All are traced. They fail alike at 78eafea4, and pass there with these changes.

| Seeds, less 7340000000 | What the trace shows | Outcome |
|---|---|---|
| 67883, 92062, 97318 | A deposit rested on a member that had said that it had lost its disk. | [Fixed](deposited-on-a-report-that-a-note-denies.md). |
| 5004 | A save waited for bytes that were here. | [Fixed](save-waits-for-bytes-that-are-here.md). |
| 20490, 43740, 62483, 67326, 94159 | A cache dropped what it had recovered. | [Fixed](recovered-history-is-left-again-on-a-cache.md). |
| 60701 | A file that was put back stood beside its edit. | [Fixed](refilled-file-stands-beside-its-edit.md). |
| 21678, 32095, 32305 | A deposited save was collected, and then every holder lost its disk. The check excused the put, but took a rename or a repeat of it to show without its bytes, and so to be owed. | The check. A save whose text is lost now needs the same excuse as any other: a fault that struck those bytes. |
| 19170 | A metered device let go of its own synced save. A synced one, which it had not fetched, had replaced that, and its own unsynced one was on top. | The check: `retiredUnder`. The first version is dead. |
| 32522 | The only other member had been evicted, and had joined again with its key, unknown to the author. | The check. `nobodyToCollect` goes by tenures, as slips do. |
| 46605 | A moved directory got back a file as its mover had it. An editor's save by renaming had replaced that, and gone with the directory. | The check. `movedWithItsDirectory` covered only a save in place. |
| 77399 | The same, for a file that a third device had deleted. Its later save in that directory went with it, and the refill then keeps all on purpose. | The check: the excuse `deletedBesideASave`. |
| 77994 | An undo deleted a half-sent file, which freed an honest device's edit. That is none of the undo's doing. | The check: the excuse `anothersFreedByAnUndo`. |
| 3422, 6342, 32928 | A device gives up a damaged parcel once it has watched it for a day. With two keepers, the check moved it on after a minute. | The check now stays for a day if it must. A device that never runs for a day still leaves such a parcel in the depot. |

## Older and later seeds

| Seeds | What the trace shows | Outcome |
|---|---|---|
| 7330017064 | A cache renamed a file that it lacked, and the holders' history expired before they met. | [Fixed](rename-on-a-cache-loses-to-a-purge.md), while history has room. The seed had shifted, so a test stands for it. |
| 7310006230 | A tiny cache dropped what it had recovered. | [Fixed](recovered-history-is-left-again-on-a-cache.md). This one had shifted too. |
| 7370001105 | A second refill of a moved directory. | [Fixed](moved-directory-is-refilled-twice.md). |
| 7380006660 | `recover --discard` let changes behind a cut take effect. | [Fixed](discard-applies-what-it-drops.md). |
| 7390003533 | A deposit built on a move. | [Fixed](deposit-builds-on-a-move.md). |
| 7390007078 | A parcel was for a member that had left, unknown to the author, and another joined just after. | The check: `wasSealedForTheGone`. |
| 7390011410 | A merge of the log ran inside an fsync of Upkeep's, which had the gate, on the simulator's only thread. | The simulator, which now holds the log meanwhile. |
| 7400110763 | A put followed a save that passes only with its successor. A waiver had just freed that, on the author alone. | [Fixed](deposited-before-its-waiver.md). |
| 7320020930; 7320023586 | Like 5004 and 3422 above, and not traced again. | They fail at 78eafea4, and pass there with those changes. |
| 7320010185; 7330025657 | A parcel had only the difference of a replaced version from one that every member had lost. `recover` rightly names it. | The check, which asked for the bytes of replaced versions only after a keeper's fault. |
| 7350016709; 7360005856 | A deposit rested on a copy that a stolen member had claimed. | The check: the excuse `restedOnALie`. |
| 7350006612 | A refill put back the version under the mover's own save, which a power cut had torn. | The check. `movedWithItsDirectory` covers what a waived save replaced. |
| 7370003356 | A device linked a file that it lacked, and both holders lost their disks. The link is listed as lost. | The check. `namedAbsent` covers a link as it does a rename. |

No 100,000 were played after these changes. The last sweep, of 36,000 from 7400100000, failed six: one is fixed, and five are open above.

## The second reading of those checks

A model that had not written them held each against the promise. Six were wider than their seeds need, and are narrowed. None is undone.

| Check | Verdict |
|---|---|
| `depositStands` | The three saves that were "gone" were traced again at 78eafea4. Each had been synced, and both of its holders then lost their content, so the product is not at fault. **Narrowed:** a text also counts as lost when a sound holder has let it go as history, and any old fault to its kin would have excused that. `whyBytesLost` refuses it. |
| `namedAbsent`, for links | **Narrowed** likewise: a synced link whose bytes a sound holder let go is a loss. |
| `wasSealedForTheGone` | **Narrowed.** It never asked whether those that are left had joined since, so it excused a parcel that had left a member out. In its seed the author had admitted the newcomer 5 ms before it called the save deposited. So for that instant the promise does not hold to the letter, as it does not under `nobodyToCollect`: the one member that the parcel was for had left, unknown to the author. |
| `restedOnALie` | **Narrowed.** A claim that a thief made only after the save was called deposited excused it too. It still does not ask whom the thief had told. |
| `retiredUnder` | **Narrowed.** It let a device drop both its own synced save and the synced one above it, under an unsynced edit. It now applies only if the device has never had that one. |
| `drainDepots`, which stays for a day | **Narrowed** to schedules in which a keeper has lost, damaged or lied about a parcel. It can hide only a parcel that stays, and no loss. |
| `nobodyToCollect` | Stands. A slip ends with its tenure, and the excuse needs the member's own log to have a removal that the author has not seen. |
| `movedWithItsDirectory`, both changes; `deletedBesideASave` | Stand. They accept only a file that is back, by its mover's hand, as the manual says. The text that replaced it must still be accounted for. |
| `anothersFreedByAnUndo` | Stands. It overlooks only entries that are new and had been waiting. Whatever goes from the folder must still be listed. |
| `checkIncomplete`, for history without a base | Stands. It judges only whether `recover` is right to say incomplete, and a current version was already treated so. It does not ask why the base is missing, which is left to the rehearsal. |
| A checkpoint counts as its headers | Stands. A member that has adopted one reports those headers. Bytes must still have been on that member. |

Each narrowing but that of `drainDepots` has a doctored record: `TestEachExcuseIsNarrow` and `TestAParcelForTheGoneExcusesOnlyALaterMember`. Of those that stand, only `deletedBesideASave` and `anothersFreedByAnUndo` have one for what is new. The seeds of the narrowed checks still pass, those from 7340000000 with the product of 78eafea4 too.
Of 6,000 schedules from 7500000000 none failed, with a `wasSealedForTheGone` that was narrower still. Of 3,000 from 7500100000 one did, which is open above and owes nothing to these changes.

## Seeds that failed at de8bb129

Each was traced there. Unless its row says otherwise, it passes there with its change, and plays alike up to the fault.

| Seed | What the trace shows | Outcome |
|---|---|---|
| 7600004101 | A device that joined again dropped a deleted file that stood in for its absent successor. | [Fixed](rejoin-drops-the-forerunner.md). |
| 7400135932 | A deposit rested on a deletion that would wait. | [Fixed](deposited-behind-a-successor-that-waits.md). |
| 7700000002 | A replay missed a mark. It was the one failure of 8,000 schedules. | [Fixed](rewrite-hides-a-mark-from-the-replay.md). |
| 7400126218 | A fetch had no source left. | [Fixed](fetch-outlives-its-last-source.md). The fix shifts the seed. |
| 7600011146 | The parcels were for a member that had been stolen and not evicted. The one that was left had joined again with its key since they were sealed. | The check. `wasSealedForTheGone` goes by tenures, as slips do. A slip that is void no longer counts for the excuse either. |
| 7500100530 | A save passed only with a line of successors, of which the last followed headers that the member had lost with its disk, and had not said so. One successor, which nobody offered, had the bytes of a version that was offered, so the check ended the line there. | The check. `gapOf` goes on past a successor that no member reports and no depot offers. |
| 7600006897 | A device had lost its copy, and `sync` said so. The one other holder had paused, and the check took it to be in reach. | The check. A member is out of reach while either end has paused. |
| 7390010856 | Traced on its own commit, since it has shifted. The parcels were for a member that had been admitted and never started, and the one that was left had joined since. | The check, which `wasSealedForTheGone` has mended since. That product passes under today's checks, and plays alike up to the fault. |
| 7390006924 | A bare header was deposited ahead of the commit of its successor. | [Fixed](bare-header-deposited-before-its-successor.md). The fix shifts the seed. |
| 7600010342 | A mover with an old disk put back a file that it had since edited. | [Fixed](refilled-file-stands-beside-its-edit.md#the-movers-own-edit). |
| 7400123339 | A removed device's parcel named the content of a member's move, whose bytes two old disks had taken. `recover` rightly names that file. | The check. `checkIncomplete` counts the current contents that a device has carried without their headers. |

After the first of these changes 3 of 14,000 schedules from 7710000000 failed, and after the rest 1 of 12,000 from 7720000000. Seed 7710011657 is [fixed](touch-deposited-without-its-bytes.md), and the others are open above.

A model that had not written these four changes of checks read each against its promise.

| Check | Verdict |
|---|---|
| `wasSealedForTheGone` | **Narrowed.** It took a member that the author had not heard of for one that had joined again, and so excused a depositor that knew that member and left it out. It now needs a removal in the author's log. `TestAParcelForTheGoneExcusesOnlyALaterMember` has the doctored record. |
| `gapOf` | Stands. It already followed a line of successors whose bytes are lacking, and now also does where such a one shares its chunks. |
| `inReach` | Stands. A paused member counts as offline, and both of its users judge only an error that `sync` gave. |
| `checkIncomplete` | Stands. What it adds must also have been taken if it is whole. |

It also read the six narrowings above. Each accepts no more than before.

## The last sweep of 0.3.1

At de901cb6, 5 of 54,438 schedules from 7800000000 failed. The sweep was stopped there, short of its 100,000. Those and the rest below fail at 1f58a3c9, unless a row names another commit.

| Seed | What the trace shows | Outcome |
|---|---|---|
| 7800005582 | A deletion on the author alone freed a change that a checkpoint lists as pending. | [Fixed](deposited-under-a-checkpoint.md). |
| 7800004061 | Two collectors of a checkpoint waited for each other. | [Fixed](partial-collectors-wait-for-each-other.md). |
| 7800036208 | A deposit waited behind a disputed version. | [Fixed](deposit-waits-behind-a-disputed-version.md). |
| 7320024029 | A device denied a synced file once its author was evicted. | [Fixed](removed-authors-synced-file-is-denied.md). |
| 7710011098, at ed169b7b | A courier refused the answer that would have freed a lost save. | [Fixed](answer-waits-behind-a-lost-save.md). |
| 7720008244, before 0.3.1 | A refill kept both sides of a deleted conflict. | [Fixed](refilled-conflict-comes-back.md). |
| `half-told-hard` 196, 997 | A replaced save waited for bytes that had come with another. | [Fixed](replaced-save-waits-for-bytes-that-are-here.md). |
| 7800011164 | A member was put back from a backup, and could not say so. A rename left as a bare header, and its successor needs two headers which that member had reported and lost. | The check. `gapOf` follows a bare header to its successor. |
| 7800035117 | An undo brought back bytes that two devices held, and both lost their disks. The receipt names the holders of the undo's last version, which has no bytes. | The check: the excuse `broughtBackThenLost`. |
| 7900003878 | A cache dropped some files of an import, while two others of it lacked a second copy. Both holders were then evicted, so the import is rightly never called synced. | The check: `whyLostBeforeItsReceipt`. |
| `half-told-hard` 41 | `recover --discard` waived a directory and the deletion before it. That deletion replaces a save which follows a lost one, so the directory [rightly waits](discard-applies-what-it-drops.md). | The check. The twin's waived versions hand on the needs of those under them. |
| `half-told-hard` 1332 | The owner discarded a parcel that had a save's bytes, and not its header. | The check, which counted only headers as discarded. |
| `in-pairs` 615 | A file was edited twice apart. One side was renamed away, and the other deleted with a directory that a third device had moved. The mover put back the file as it had it. | The check. `movedWithItsDirectory` covers a deleted rival of the edit. |
| 7330001585, at fbed0e5e | A put replaces a version that two members had reported in their notes. Both then lost their disks, and had not said so. | Outside the promise. The check of that day took the header to be in the depot. The seed has shifted, so no check was changed for it. |

A model that had not written the first two changes of checks read them against the promise.

| Check | Verdict |
|---|---|
| `gapOf`, for bare headers | Stands. It adds only the successors of a header that waits bare in the save's own past, and what the save itself lacks must still have a fault for each part. With two successors, a fault to either would do, as it already does for a lacking content. |
| `broughtBackThenLost` | Stands. Every device that ever had the bytes must have lost its disk since both the undo and its own copy, and the file must be listed as lost. |

The product of 0.3.1 fails the same 12 of 1,500 schedules of `half-told` with those two as without.

A synced rename was once seen undone after two homes were put back from backups, with no record kept. The scene `homes-restored` aims at that, and 1,500 schedules of it passed. A rename that only those two homes had is lost with them, which may be all that was seen.

### Sweeps since

| Seed | Commit | What the trace shows | Outcome |
|---|---|---|---|
| 8140000824 | 04c8f19c | A member's note stopped denying its lost copies as the next took its place. | [Fixed](deposited-on-a-report-that-a-note-denies.md). |
| 8151001283 | 1f58a3c9 | A touch was called synced by a bare header that waited. | [Fixed](touch-synced-by-a-bare-header.md). |
| `half-told-hard` 8140001279 | 04c8f19c | A placeholder's mode was changed, and its author, which had renamed the file away, struck that. The author then lost the only copy. The strike is synced, and so the change is. | The check: the excuse `struckWithItsFile`. |

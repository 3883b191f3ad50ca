# The last seeds

## The problem

About one schedule of [the simulator](simulator.md) in 10,000 still failed, and the aim was a million without a failure. Each seed below was traced to its cause.
Each fault of the product has a test that fails without its fix, and each change to a check has a doctored record.

## Faults of the product

| Found by | Cause | Now |
|---|---|---|
| 400007824 on 99c8369, "would not survive a power cut" | The index was saved while a checkpoint was staged. The install followed, and its versions were acknowledged. A power cut then brought the staging back, and only a peer could end it. | The checkpoints' file says that the install is due before anything shows, and a start believes that over the index. |
| 400025166 on a634305, the same message | A deletion took effect while that file was being written. It was not among the versions that the file exempts, so a replay staged it. | No copy is cleared during such a write. The file is written again if anything has come. |
| 400021554 on a634305, "listed, though nobody has its content" | A link to the unsynced side of a conflict first sets the synced side apart. The unsynced one was then lost. Its link was written again without waiting for the bytes, since the file still had a synced edit, and in the same step that edit left the file. | The link is written again with the synced edit's bytes. |
| 400098299 on 3dcedf2 and 400210073 on d23054f, "changes with one copy" | A device waives a former member's lost save only if a change in effect there follows it. After an erasure its own changes were no longer in effect, so they waited for good. With no follower at all, the unlisted save counted as damage and failed every `sync`. | Its own changes count once their content is back. Without one, the loss is told once. |
| 400123239 on a25fbec, "would not survive a power cut" | A device's own deletion followed its first, torn saves. With no pack left that looked like an erasure, after which nothing of its own took effect at once. | What needs no content does. |
| 400128537 on a25fbec, "ahead of" | A checkpoint showed the versions that it vouches for at once. A deletion that they followed is dead in a checkpoint, and was left to a later job. | They take effect together. |
| 400200841 on 449415a, "ahead of" | Nothing follows the move of a placeholder, whose bytes may never come. They had come, a moment before the device noticed. | A move whose bytes are here is followed. |
| 400130179 on a25fbec, "rename is undone" | An edit that settles a tie between two renames added 1 to the count of moves, as a rename does. It then beat a later rename that was made apart. | A change of names adds 2. |
| 7307057 on 9b10874, "sync never returns" | The cut of a torn save was left out of a `sync` only if it showed. | It is left out anyway. |
| 910552 of the folder's simulation | A power cut during a device's first save left no pack, which looks like an erasure. The torn file was listed for some seconds. | A lone device goes by its marks. |
| 700573 of the folder's simulation | A device was offline, and served an earlier version of a file. A `put` with no base replaced the successor, which nobody there had seen. | It takes the version that stands in for its base, so both survive. |
| 400103410 on 1f6551f, "ahead of" | A device's own deletion takes effect at once, and took its victim past that stage too. After a start that had lost content, another device's change that followed the victim showed without what the victim follows. | What follows a hidden version also waits for what that was waiting for. Leaving the victim to pass by itself was rejected: without content it never would. |
| 400249250 on 45de778, "lists ahead of" | A version that a checkpoint brought went by its date. Its ancestor had arrived after a newer edit, and so seemed as new. Only a stub lay between the two. | Stubs are followed. |
| 400326712 on 7fa98e4, "would not survive a power cut" | A rename came without its bytes, in one frame with its file's mark. It settled at once, and so was not blocked, though the mark was unwritten. | It is blocked while any mark is unwritten. The scene `rename-with-its-mark` failed 9 takes in 200. |
| 400340123 on cb3aaa9, the same message | A cache fetched a version that its saved index had as parked, and a power cut took the mark. A start did not look for the content, so the version before showed until the cache next looked. | A start looks for the content of every waiting version. |
| A reading | A save that had been withdrawn with its chain stayed history if a checkpoint brought the chain back. The test for that showed that a mere restart did the same. | It comes back however the frontier regains it. |

Two other ways to close the second window were weighed. Holding back a peer's versions during the write would let a pull end with its answer still parked. A record in the segments, at the point where the checkpoint
was taken on, is exact but changes the format.

Treating all of a device's own versions as torn or damaged after an erasure was tried first. It lists a database's log as a placeholder, which a test of the doubt caught.

400130179 looked like one more fault of the check, since three devices had changed the file's names. But nobody had asked for the old name, and the only rival rename had already lost.

### The reserve

An eviction on a full disk set the whole reserve free, and took it back only if all of it fitted. A log grows with each record, so with another program taking every free byte the third eviction failed,
and the second if that program wrote during the fsync. The reserve is now given up in steps that double from 8 KiB, and as much as is left is taken back. The same tests pass 30 and 10 evictions, which is all that they try.

Taking every free byte at each `Refill` was rejected. A deletion may not use the evictions' part, so the user could then free nothing. Writing the log into the reserve's own blocks would leave no race at all, but needs a log that is padded.

### Conflicts

`TestHonestDevicesInAnyOrder` runs 150 histories. Of 8,000, eleven failed.

| Histories | Cause | Now |
|---|---|---|
| 5 | A waiting version had named a victim that had yet to come. An echo of that victim left the note alone, so both showed. | The echo's note takes the place of one that has had no effect. |
| 4 | A rename took one name from each side of a linked conflict. What was left of the file was worked out after the first, so a link outlived both and showed as the copy that had just been renamed. | It is worked out after the last. |
| 1 | Only renames kept the two sides of a deleted file. An edit of one hid the other. | The other is set apart first. |
| 1 | An edit of one side of a linked file replaced a move that stood for the other, which then changed places under another name. | That side keeps its place. |

30,000 more, and as many of `TestUndoOfRandomChanges`, gave these.

| Histories | Cause | Now |
|---|---|---|
| 2 | A save over a conflict replaced the rename that had lowered the other side's rank. The two then tied, and on a slow clock the save showed as the copy. | It outranks that side's own rank too. |
| 4 | An undo left alone an edit that looked like the version before, and did not compare further names or extended attributes. | It compares them. |
| 1 | A second undo took the return of an edit for that of a touch with the same origin. | Only a touch stands for a touch. |
| 1 | A rename of a file's only name left it, since an edit made apart had the same name as a link. | The loss of the name is recorded. |

## Faults of a check

| Seed | What it took for a fault | What it accepts now |
|---|---|---|
| 400009431 on 99c8369 | A device let go of a synced version under its own unsynced edit. A deletion made apart had killed that version, so it could never have come back. | That, if the edit is whole there and the deletion has taken effect there. |
| 400016710 on 99c8369, 300026394 on fefc700 | A rename lost to another device's, which had moved the file away and given it its name again. | A rival's rename or link to that name, if the counts of moves prove that the rename's author had not seen it. |
| 400157737 on 0591aee | A device was erased, joined again, and told of the loss of another's file. It had waived its own version of that, and the check looked for a waiver of the first. | A waiver of any version with those bytes. |
| 400167758 on 0591aee | The second holder of a save had just left, which the author had not heard. The check could not read a removed device's disk. | It reads it, as an export does. That is stricter too: such a disk used to pass unseen. |
| 400225234 on 9126a4d, 400318114 on feaac59 | Both sides of a linked conflict were set apart as files. An edit made apart was all that was left of the file, under a name that one side had renamed. | That, if a user's change has written the rename's side again as another file, and nothing is left that has the rename. |
| 400255455 on af88276 | A power cut took a renamed edit's bytes, and the device deleted the file as it was before. The edit came back from a peer, under the name that it was made at. | That, if the deletion struck the rename, showed other bytes, and did not strike the edit. |
| 400313291 on feaac59 | The deletion of a conflict copy left the file's change of mode. An undo brought those bytes back, and they showed as that very version. | That, if the version is no edit, and a later restore or undo has saved the bytes. |
| 774 on cb3aaa9 | A restore gave a deleted file its name again, in a move that waited for content. The file was saved over, and a repair then wrote the move again. | That, if it is a move with other bytes, and a later restore or undo has returned the file. |
| 300039838 on fefc700 | An edit outlived the deletion of a linked file, under the name that it was made at. | That, if the deletion took all the file's names. |

## Eleven more, after format 4

All on f380c0c5, where a further 25,054 fresh schedules passed. Two were faults of the product.

| Seed | Cause | Now |
|---|---|---|
| 5500006424 | A home joined twice, through two devices that had not heard of each other's join. Its first key stayed a member. A peer added that key's report to the second's, and retired a synced file for a save on one disk. | A device names its earlier keys that are still members, ahead of its report. Refusing the join was weighed: a home whose first join is void cannot tell so, and would be shut out. |
| 5500015721 | A cut stayed in effect on the one device that had held its save, after that was erased. It counted as unsynced for good. | It waits again with its save. |

| Seeds | What the check took for a fault | What it requires now |
|---|---|---|
| 6600014560, 9300001382, 8200040405, 8200270671 | A replaced version came as a bare header, and its successor never took effect. The twin knew the body, which no survivor did, and wanted that version or its follower to show. | A bare header passes only with its successor. In return each header that arrives bare must have been replaced by something, which nothing checked before. The excuse "sent as replaced" is gone. |
| 6600026288, 8200191355 | The write to a linked name passed for the edit of the renamed file, which had been deleted. | The edit is looked for in any file but those that it was linked with. |
| 5500018050, 8200151036 | A file was saved over, or deleted, by another device between this one's two returns. | The deletion must have taken effect on the returning device. Or the successor showed whole there, and is owed in its place. |
| 6600019228 | `sync` told of a removed device's save whose last copy was erased. The check wanted a waiver, and nobody writes one for such a save. | It waits on that device, its author is removed, and the device has held it and lost its disk since. |

A link of synced bytes that are out of reach had been let through uncounted. The manual promises it, so it stays, under the counted excuse for renames, and only if it replaces no other bytes.

## What is left

- [Since reproduced and fixed](bugs/history-mixes-arrival-and-dates.md): history could list an old version ahead of a descendant that a checkpoint brought, if the headers between them are forgotten and the old one arrived after a newer edit. Going by dates alone would end that, and would let a wrong clock order all history.
- A program that takes every byte in the instant that it is freed, time after time, still drains the reserve. The device then stops at the next change of membership, and says why.
- Two of 30,000 histories of `TestHonestDevicesInAnyOrder` still fail (17452 and 29493), and have not been traced. A change under one name of a linked file that is in conflict makes two sides change places under another. No bytes are lost.
- In seed 931931 of the folder's simulation, on 90b3ba8, a placeholder left the folder during an unrelated call. It has not been traced.
- Two of 30,000 undos are not exact. A touch that a deletion left alone is tidied away as a stub, so the file returns without that change of mode (13215). And a partial undo, followed by a wider one, can leave a copy without one of its names (3977).

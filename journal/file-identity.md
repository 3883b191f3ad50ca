# Files with ids

## The problem

A file was its name. A rename was a deletion and a creation, so an edit made meanwhile on another device stayed under the old name.
`chmod` wrote a whole version, so it conflicted with an edit and undid a deletion. Hard links could not be expressed.

## Options

| Design | Trouble |
|---|---|
| Separate records for name, attributes and content | Three envelopes, with three sets of wraps, for every new file. Small files are the usual case. |
| One version that says everything, merged field by field | A move that is concurrent with a deletion needs the content, so it must carry it anyway. Which fields changed must be worked out from ancestors, which checkpoints forget. |
| One version that says everything, with a role and two counters | Chosen. |

An *edit* replaces all that its writer saw. A *move* or *touch* replaces only other moves and touches. The head with the most moves gives
the name, and the one with the most touches the attributes. Counters need no ancestors, and no clock except to break a tie. A new file
costs one envelope, as before.

## Editors

"An edit follows a rename" is wrong for the commonest rename. vim and emacs move `f` to `f~`, write a new `f`, and delete `f~`. An edit made
elsewhere would follow the move into the backup, and be shown under a name that nobody looks at.

So a file that takes a name which this device vacated within the last minute takes the old id, and the backup gets a new one. The other
way of saving, a temporary file renamed over `f`, becomes an edit of `f`. Both end as an ordinary conflict with the remote edit.

At first any move vacated a name. The outside check then renamed `f` to `q` and made an unrelated `f`, and a remote edit of the old file
turned up as a conflict of the new one. So the rule now needs a name that looks like a backup: `f~`, `f.1`, `.f`, or anything that ends in
`.tmp`, `.bak`, `.old` or `.orig`. An editor with another habit gets a plain rename, and the remote edit follows its backup.

The minute is a clock, but it decides only what this device writes, never how versions merge.

## Names made apart

At first a further name counted if a move gave it, or an edit with as many moves as the winner. Three things lost a name. An edit takes in
the move that made a link, so the link fell to any device with one move more. A link whose file then lost its first name, as in a mail
delivery, became the first name, and competed as a rename. And a link counted as a move, so it could beat a rename.

A head that lacks a name may have removed it or never heard of it, and counts cannot tell which.

| Design | Trouble |
|---|---|
| An edit leaves such a move standing | The move keeps the old bytes for good. |
| Each name has a tag, under a version vector | Exact, but a plan would need its device's id, and every list of names a second list beside it. |
| A file that has had several names lists those that it has lost | Chosen. It costs 9 bytes a lost name, and other files nothing. |

A link no longer counts as a move, and every name stays unless a head lists it as lost. The list keeps the names that a standing edit still
has, and some recent ones. So it errs only towards keeping: an edit from a device that has missed more than about 15 renames brings an old name back.
A list of 16 counts as knowing of every earlier loss, even of one made apart. So a name came back if another was renamed 16 times meanwhile (outside seed 7055). To change that rule would
have had releases disagree. A writer now keeps the entries of the names that the file has, and at most 15 in all, unless 8 or more must stay.

`TestHonestDevicesInAnyOrder` with `-seeds 2500` failed two seeds before this change, and three after. In each, a file with several names is in
conflict, and a change by one name makes it merge or swap places with a rival under another. No bytes are lost. The likely cause is that a file
has one rank for all its names. [Ranks by name](#a-rank-for-each-name) ended that.

## A file in conflict

The sides of a conflict are edits with one id, so a move or a touch would speak for the copy too. The planner avoided that by writing the *file* anew: a rename
gave it a new id, and `chmod` was an edit. An edit made elsewhere then brought the old name back, or conflicted with a change of mode.

| Design | Trouble |
|---|---|
| The copy moves with the file | `mv f g` renames a second file, and vim's `f~` takes the copy along. |
| Copies get their own ids when they are first seen | Every conflict is written by every device, and conflicts can breed. |
| A move lists the sides that stay behind | A new rule in the view, and a list that later edits must carry on. |
| The copies get their own ids when the file is moved, linked or touched | Chosen. |

The copy is written as an echo, which already means "this goes if its original is deleted or edited meanwhile". Its id is derived, so two devices that both rename the file agree.

## A rank for each name

With one rank, a file cannot be ahead of one rival under `f` and behind another under `g` once its time changes. Raising the rivals by touches was the option without a new
field. It cascades through their other names, and has no solution when a link claims a name from a file that is ahead elsewhere. So a version lists the names under which its
rank differs. The random test lost its excuse for swapped names, and passes 2,500 seeds without it.

## Putting a version back

Three faults had one cause: a version that was written again was a new one in every way.

- It had a new time, so restored sides of a conflict changed places, and a new id, so the copy changed its name. It now keeps its *stand*. Ordering by the origin's time
  would have needed no field, but would have renamed files in folders that exist.
- An undo merged an edit, a move and a touch into one version with the edit's origin. That laundered the thief's rename, and a second undo could not see it. Naming the
  thief as the origin fails when two devices have made the parts. Each version now comes back by itself.
- A deletion that keeps a name empty had no history, so its copy came back as the file.

The random undo test had never met a conflict or a first undo that was too late. With both, 13 of 1,000 seeds still failed after those fixes. Some lost a file: one that only a move kept alive
was not restored at all, and the strikes and restores of the first undo were taken for the owner's own later changes. 4,000 seeds now pass.

## Open files, and devices that join again

The mount followed a rename only to a name that had the bytes which the program opened. It now follows the id. A returning device placed its files by their old paths, and
gave each name of a linked file its own copy. It now looks for the file's id, and then for the nearest directory's.


## A lost name, and who knew

The simulator found that with names `a` and `b`, renaming `b` on one device and `a` on another brought `b` back. A head's count of moves had stood for "it has heard of the loss", but
two devices count apart. A head now keeps a lost name only if it lists that loss itself.

## A rename under load

A rename was sometimes undone while others appended. A test with two appenders and a cache that renames reproduced that in half of its runs, in two ways that reading had missed.

- The mount looked for the file and then saved, in two holds of the lock. A rename between them made a new file at the old name. The plan now follows the id itself.
- A rename of a file in conflict begins with a deletion that keeps the name empty. An edit that had seen only that replaced it, as any write to the name did, and a copy then took the name.
  Only a new file ends such a deletion now. Writing it last would have shown the copy under the name for a moment.

Ranks by name also let one side of a conflict lead under one name, and another under the next. A write to the second name then edited a "copy" of the first. The sides of one file now keep one order.

## The writer of the losing side

That test still failed about once in a CI run, and 25 runs of it under load did not repeat that. A model with no mount did so in a second: two writers that keep the file open, one rename,
and versions delivered one at a time in any causal order (`appends_test.go`). The earlier unit test had tried a writer of the winning side and of the common ancestor, but not of the loser.

A rename of a file in conflict is three versions: the deletion that holds the name, the echo that gives the losing side its own id, and the move. Each fault lay between two of them, or beside one.

| First seed | What happened | Fix |
|---|---|---|
| 589 | The loser's writer found its bytes under the new id, edited that, and took the old name for good. This fits the CI failure, though that is inferred. | A write whose base has been set apart edits the file that it came from. The id is derived, so that needs no state. |
| 370 | The echo arrived before the winning side, so the file had no head to follow. | The echo needs the winner. |
| 17263 | The strike of the hold overtook the strike of the copy, which had the name for a moment, and a write kept it there. | See below. |
| 9, with links | One device set a side apart for `ln`, while another renamed the file and knew of no conflict, so nothing held the name. `chmod` does the same. | See below. |
| 32 and 122, with links | Two edits had ranks that ordered them one way under `f` and another under `k`, or under a name made meanwhile. | One rank wherever a version leads, and that is its default. |

For the third I first made the hold's strike need whatever had emptied the name. That took a scan of history in each chore, and did nothing for the fourth.

| Design | Trouble |
|---|---|
| Set nothing apart for a link or a touch | `ln` would make two entries. And a rename of one name apart from a rename of another still leaves a name unheld. |
| Write a hold with every echo | It must outrank the copy, and so also outranks the file's own edits made apart. |
| The lowest rank means "never takes the name" | Chosen. It needs no field, and the scan went again. |

The price is that such a copy stays a copy when its file is deleted by a device that knew of no conflict. 6,000 seeds with links pass. The judge's excuse for a linked file that keeps an old name is gone.

`ln` answered `ESTALE` if the file had been edited since the kernel's lookup, and the kernel repeats a call only once. It now links whatever has the name, as `mv` and `rm` do.

## History under a further name

A past version is filed under one name, so a deleted link had no history. Reading all of history, as a restore does, was no option: `put` and the mount ask for a name's history under the lock.
Rows for the names of past moves fail in the usual case, where the link is old and its move has expired. So the version that *drops* a name has a row under it, for as long as it is kept.
An index from before this has no such rows, and lists only later deletions.

Purging a directory missed linked files, and for the same reason every file that had been moved into it. It now also reads the history that is filed elsewhere. The later past of a file that has left is spared.

## Links of a returning device

An evicted device may not change the circle's files, so its link came back as a copy, and its rename of an absent file not at all. A further name takes nothing from a file, and needs no content.
Both now come back as one. Whether the name is new, or one that the circle has since removed, is decided by merging the old version with the file's heads as if it were a move. The link names its origin, so an undo finds it.

## Five seeds of the simulator

| Seeds | Verdict |
|---|---|
| 102568236 | The product. A restore chose the version of a move, and so named the mover as the origin of the bytes. An undo of the mover then deleted the restored file. It now names the edit. |
| 102324609, 102328288 | The check. Another device had deleted or replaced the bytes, and only the suspect's removal of one name had kept them. |
| 102427052 | The check. Another device had linked the file to that very name, and the renamer had not heard. |
| 102189538 | The check. A copy was renamed over its file, and a later save from a stale base made it a copy again, under the same label. |

Each of the three excuses has a doctored record in `test/sim/names_test.go`.

## Three more seeds

All three said that a replaced version or an old name was back. I suspected the new rules for sides that are set apart, which had no part in them.

| Seeds | Verdict |
|---|---|
| 1080 on fefc700, 204006683 on 71171d4 | The check. A returning device's link names its origin, and the check took any version with that origin for the old bytes. The link showed other bytes. |
| 5700327 on 28e1840 | The check. It looked like a link, but one device had renamed a conflict copy to its file's name while another renamed the same file away. One of two such renames has to lose. |

The first now passes only for a move with other bytes, after a save that took no name. The second passes only if the renamer's count of moves shows that it had not heard.
Both have doctored records in `test/sim/names_test.go`, and each seed passes on its own commit with only the check changed.

## A rename that comes too late

A rename rescues a file that is deleted apart, and needs no content. If every holder had let the bytes go by then, the file was listed and unreadable for good.

| Option | Why not |
|---|---|
| A rename made without the bytes rescues nothing. | `mv d/f e` on a cache would lose to `rm -r d` in the usual case too, in which history still has the bytes. |
| It needs its bytes, as the rename of an unsynced file does. | Two caches could no longer sync a rename. And a renamer that had the bytes may be lost. |
| Strike any such move that nobody holds. | A rescued file that loses every copy a year later would go in silence. |
| Strike it if nobody has held it since it became a rescue, once every member has its header and has said so. | 0.2.0 does this. [The renamer was told nothing](bugs/cache-rename-loses-to-purged-deletion.md). |
| **Leave it listed, as any file whose every copy is lost.** | Chosen. `sync` names it until somebody deletes it. |

Trying this on real processes showed that a rescued file was not among the tree's files at all. A cache said that it had "all of them", and no warning of a last copy could name it.

## The original comes after its copy

A device that joins again brings back what the members in reach have never had. If a member that was away then passed on the original, there were two files with the same bytes. They showed as one
until an edit, which left stale conflict copies, under each name of a linked file. Seed 1080 on fefc700 looked like a fault of links, but a file with one name had it too.

| Option | Why not |
|---|---|
| Bring nothing back until every member has answered. | A laptop in a drawer would keep a user's own files from them. |
| Make the copy an echo. | An echo must replace its original, and a header cannot name one that is not in the log. |
| Look for a copy as each version arrives. | A search of the index for every file of an import. |
| **Look only if the version is no later than one of its author's that has been brought back.** | Chosen. It takes one row in the index for each such author. |

The first version left a deleted file alive, with older bytes, by way of the link that had come back with it. That link now goes too.

## A copy that is set apart on a cache

An offline cache that renames a file in conflict writes an echo of the copy, without its bytes. It then said both that nobody had them and that only it did. Until it is synced, an echo now has its original's holders.

## Saving under a copy's name

One node served all the names of a file, and the mount saved by whichever the kernel had met first. Preferring a name under which the file is the original would not do, since both names may be copies.
Each name of a copy now has its own node.

## The allowances, read again

`randomStep` holds each change to what it would do to a disk. Its allowances had been read only by their author.

| Allowance | Verdict |
|---|---|
| Files with the same bytes become one under a name | Sound. |
| While any copy is linked, any copy may get a new tag | Too wide. **Narrowed** to the copies of the very file and bytes that are changed. |
| An edit of a linked file may add any copies that have its old or new bytes | Too wide. **Narrowed** to one beside each name at which another file showed as one with it. |
| A rename that plans nothing was of two names of one file | It passed any rename that did nothing. The test now decides that itself. |
| In the simulator, any other change to a file excuses a rename that is undone | Too wide. A change of mode no longer does, nor the renamer's own earlier change. 7,000 schedules pass. |

The narrower forms needed two more cases in 2,500 seeds, and hid no fault. Running 8,000 seeds, and 15,000 of the undo test, found six that the old forms fail too. In one, an edit replaced the move that
gave the other side of a linked file its rank, so that side took a name from a third file. That and three others are fixed.

## Open

- If a returning device last restored a linked file, its links name the origin of the restored bytes. So an undo of that author, and not of the linker, would find them. This was read in the code, and not tested.
- The event that tells watchers of a replaced inode clears its link count in the kernel. An `ln` that stalls for over 20 ms between its lookup and its link, across a remote edit, could then fail with `ENOENT`. It was seen only through `/proc/self/fd`.
- A copy that has been brought back stays if its original is known only through a checkpoint.
- Restoring a directory leaves out the conflict copy of a linked file that lives on elsewhere. It is still in history.
- `TestUndoOfRandomChanges` fails seeds 3977 and 13215 of 15,000. In the first a copy does not come back after the thief has renamed its file. In the second a mode does not: a touch that outlives its file's edit has no name, and so is not kept as history.

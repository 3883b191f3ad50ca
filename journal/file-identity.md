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
has, and 16 more. So it errs only towards keeping: an edit from a device that has missed more than 16 renames brings an old name back.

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

# Taking a unit back

**Problem.** Eight scripts showed `restore` and undo leaving a unit in a state that no device had, or skipping it with exit 0. Both weighed each file alone.
The simulation never ran them on a unit, and counted whatever a call left as a real state.

**Invariant.** After either, a unit is as it was, or in a state that its stamps name. If it is left alone for want of knowledge, it is listed and the command fails.

## Options

| Option | Result |
|---|---|
| Keep going by files, and drop a unit's drafts if any file is reported missing | Not enough. A deleted file of which history has nothing is never reported. It cannot cross a conflict or a large `put`, which move the unit to a new directory. |
| Write the old state into a new directory | Not built. It costs a version for each file of the unit, and ends the old directory on every device. Used only for a side whose directory has gone. |
| Find the state by its stamps, and write the difference in place as one bulk change | Chosen. |

## How

A cut parts a directory's versions into those on the way to a state and the later ones. Whatever has left that state is named by a later version, since a deletion in a unit is a note.
So the state is whole if everything that later versions name is known, or is a stub that is itself later or was a note.
That alone refuses any busy repository once a checkpoint has forgotten its thinned versions. So where the state has a seal, and history has the next change too, the seal decides.
Without the next change it could vouch for a whole state that is earlier than the one asked for.

A restore takes the furthest lines that had been reached at its time. There may be several, in one directory or many, and each is a side.

An undo orders the changes on a unit's line, through all the directories of its family. It takes back the last stretch that has only the device's changes, earlier undos, and changes that those were meant for.
If another device's work rests on an earlier change, the older state gets the name, and the last state of that work becomes a copy. That was refused at first, since an undo repeats by itself, and would displace commits unasked.
So the last of those changes must be among what the user has approved. Otherwise it is `built-on`, as is a unit that the device itself began.
The copy keeps the line of its state, in a family of its own. A second undo so knows that this work is dealt with, with no new field.
A side that was only the thief's is deleted. A directory that the thief made a unit of is still undone by files, since only that follows moves in and out.

## Wrong guesses

- That the source of a large `put` has always ended. If another device worked in it meanwhile it lives on as a rival: 4 of 80 seeds were refused.
- That a deleted side needs no memory. A second undo revived the side that the first had dropped, in 4 of 8 seeds.
- That one call is one change. The first step of a restore is urgent, and peers showed a revived unit file by file.
- That a new conflict copy is safe once drafted. With real git the step was written, and the same walk then removed it as new. The random histories had missed that.

## Numbers

Random histories of ten steps on three devices, judged against snapshots, with every device's units checked after each frame: 300 restores' seeds (full history, 4 KiB of it, and that with checkpoints) and 200 undos' seeds pass. They have no depot.

## Cost

A restore to a time reads every version once more, and walks its directory at least twice. A unit's drafts are held in memory until all are known.

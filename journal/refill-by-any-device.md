# Any device refills a directory

## The problem

A move outlives a deletion that was made apart, but names nothing in its directory. [Only the mover put the files back](unit-seals.md#a-moved-directory-against-a-deletion).
With default settings, a laptop that moved a directory, deposited and was lost left the desktop an empty one, under "Safe to close the lid".

## Options

| Option | Outcome |
|---|---|
| Have the move list what it moves | Not built. A rename would cost its whole tree, and stored moves have no list. |
| Delete the mover's logic, and have every device run `restore` | Not built. By reading, it loses files: if the deleter edits a file and then deletes it, that edit is never sent, and the mover could bring back neither version. It would also undo what third devices have deleted. |
| **One refill for all, from a cut that each device finds for itself** | The cut is the move, or the start of the deletion's sweep if that came first. For the mover it is always the move, so its result is as before. The sweep is the one that `restore` finds. |

## Who goes first

Two refills of a plain file show as one. Two of a unit are a conflict between equal sides, which ends by itself. So nothing depends on who goes first, but each costs versions.
A device waits five seconds for the mover if that is in reach, and five more for the deleter. It waits for nobody who is away.

A device that joined late may know of only some files, and its word that all is done must not stop one that knows better. So the mover and the deleters each make one pass of their own.
They skip whatever another device has brought back, since it may have been deleted again.

A unit comes back only if it matches its last seal before the cut. Otherwise the device leaves it, and does not say that it is done. At first no third device refilled any unit: the seal is often on a note, and history does not list notes by name.

## A deletion that passes a unit's gate

Release 0.3.0 deletes a project that it has marked with the project's stamp, so a repository inside sees no fork. A commit that was made apart then kept only its own files.
That needs no sweep. What such deletions alone have replaced comes back, if the result matches the seal of the unit's last change.

The first try gave the result a wrong seal on the deleter, which took the sum of the whole state for that of what it showed, and added the same files to it again.

## Cost

- A file that was deleted in the same sweep as its directory comes back, though the mover had seen it go. A sweep goes on over gaps of ten seconds, or of a minute within one program.
  At first that was for good, which a second reader found. The mover now deletes such a file again, unless it has been changed or is in a unit: `TestTheMoverDeletesAgainWhatItHadSeenDeleted`.
- A refill that is cut off half sent can stop the others, and a unit in it then stays empty until its author is back.
- If the deleter had edited a file first, and both refill, the two versions conflict.
- A directory that was moved out of a unit's side, which was then copied and ended, still waits for its mover. Its files are in that copy meanwhile.

The simulator's excuse for a refill now covers any device. Seed 8100000772 needed that, of 1,500. The next 3,751 passed.

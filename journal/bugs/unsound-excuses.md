# Excuses that let a loss or a wrong answer through

**Found by** the reviewer of the checks. Each narrowed excuse has a doctored record that the old one passed.

| Excuse | It took | It takes now |
|---|---|---|
| `waitsAtHome` | Any change to a file that is elsewhere, which does not show after a power cut. | Only an undo, which no user is told is saved until it shows. This found [a fault](saved-rename-waits-after-a-kill.md). |
| `renamedTwice` | Any rename or link of the file by another device, for the return of its old name. | Only one that gives that name. In 5,000 schedules the wider form had explained nothing else. An earlier restore by the renamer itself no longer counts either. |
| `namedAbsent` | Any file that was renamed while it was elsewhere, and is gone. | No survivor has its bytes, and if the rename was called synced the file is listed as lost. |
| `replacedByALostFile` | Any later kill of a holder. | No survivor has the bytes. |
| `keptBySuspect` | A rival's removal that may have been torn. | One whose header the undoing device has. |
| The judge's `salvaged` | Any replaced version that history has. | One whose lost successor could have had a second holder. |
| The judge's `catching-up` | The whole round after any start. | After a mere restart, a minute from when every member is in reach. |
| The judge's `takenBlindly` | An edit that had been made anywhere. | One whose content had left its author. A new file still counts, since it is listed ahead of its content. |

The product passed 10,000 schedules under the first five, but for [one seed](seed-913000023.md) that has another cause.

**Still too wide.** `renamedSideSetApart`, `outlivedItsRename`, and `renamedTwice` where another device changed the file's other names. In each a name returns that a confirmed rename took away, and no bytes are lost.
The cause is that an edit carries its file's names. Ending it changes the rule of merging, and 0.2.0 would then show another folder: see [link-apart-undoes-rename](link-apart-undoes-rename.md). The first two came up in none of 19,000 schedules, and the third twice in 5,000.

**A new check's own fault** (seed 911004604). A device that joins again is owed what it showed. It appended to such a file, and joined once more before any member had that header. The check looked for the header. A file that the device's own user has replaced between two joins is now owed as its successor. So is one whose successor by another device it shows whole as it joins (seed 918010979).

**Another fault of a check** (seed 915000011 with a crash at 283). A returning device brought one rename back twice, as a link to the circle's file and as a separate copy. A save over the copy rightly left the link, which the check took for the copy's return.

# History: what to keep, and what to undo

## The problem

History has to be small after 100,000 saves, and still hold what a file was before a thief overwrote it.
The thief controls how many versions arrive, their sizes, their places and their dates. The choices below
were reasoned out and then tested; no rival policy was built.

## Ageing by the local clock

A replacement's date is the thief's to choose. If it set a version's age, one write dated 1970 would
expire the original at once. So age runs from when this device saw the replacement.

## What "another device replaced it" means

Marking a version at the moment it is replaced depends on the order of arrival: if the replacement comes
first, there is nothing to mark. So the mark is on the line, and protects the last version at or before it
whose content is here. That also covers a thief who names a place far beyond the line's end. A line
with two authors, which the gate in now refuses to make, is protected
whole. `TestThiefCannotFlushHistory` tries each of these.

## Files that the stolen device wrote

The marks cover only what changed hands, and a laptop is the author of most of its owner's files. Deleting a
30 GB folder from it left 4 GiB of history on the others, which the manual listed as a limit. Now a device also
keeps, outside the size bound, the first version of each name each day that came from another device and had been
current for an hour. Keeping every such version would allow 720 of a file that is rewritten hourly, against 30.
Keeping the last of each day would let a thief push it out by waiting an hour. The price is that a deletion frees
space on the other devices only after 30 days. `TestThiefCannotFlushWhatTheStolenDeviceWrote` holds it.

### One a day was not enough

With default limits, the shipped client and a few kB, a thief overwrote a file 300 times within a minute of the owner's
last save. That save had not been current for an hour, nor was it the first of its minute or among the ten newest, so
every device thinned it. Undo then restored an older draft and reported success. Our mistake was to think that a thief
needed to fill 4 GiB.

A device cannot tell which save was the owner's last. So any rule in which a later version can cost an earlier one its
place loses to some flood, and that covers all thinning and "newest first". What is left is first come, first kept, up
to a bound. It applies only to other devices' versions, since a stolen laptop's own history is gone anyway.

| Saves of one file | Kept by the author | By each other device |
|---|---|---|
| 600, in place, 10 s apart | at most 120 | 602, where it was at most 120 |
| 600, each moving the old file aside | at most 120 | up to 1,203 |
| 6,000 of 8 KiB, with no pause | at most 600 | 1,250, in 11.6 MB |

That is the price, and `TestAutosaveLeavesLittleBehind` and `TestManySavesOfOneFileStayBounded` now allow for it. The cap of 1,000 on
a burst keeps one autosaving editor from spending the room of every other file. Honest use can still reach a bound
before a theft, as it could any finite one. Then `status` says so, and undo treats a gap after the version that it would
restore as `beyond-history`.

## Thinning keeps the first of a period

Backup tools usually keep the last. Here the current file already is the last, and what someone wants back
is the state before a burst of bad saves. A version that was current for an hour is never thinned, which
gives some cover to files that the stolen device itself wrote. 100,000 saves, one a second, leave fewer
than 100 versions (`TestHistoryIsThinnedAndEnds`).

Editors that save through a temporary file with a new name each time would defeat thinning by name, so a
file renamed within a minute leaves no history of its own. [Its header](saving-by-rename.md) took more work.

## The size bound skips what does not fit

Dropping the oldest until the rest fits lets one deleted video empty the whole history. So we keep, newest
first, whatever fits. Sizes are nominal: counting shared chunks once would need the store's index inside
the tree. The price is that a large file with small edits has fewer versions than would really fit.

A sweep sorts the whole history: 27 ms for 100,000 versions
(`go test ./internal/folder -run - -bench Operations/sweep`). It therefore runs now and then, not on each
save.

## Undo and the thief's clock

The first version of undo went by the author's dates alone, so a back-dated edit
escaped it. The obvious fix, to undo whatever *arrived* after the given time, is worse. On the replacement
laptop everything arrived after the theft, and undo would delete every file that the lost one ever made.

So a late arrival counts only if its date is impossible: no later than a version from the same device that
was already here before the given time. A new device has no such version, and goes by dates alone.
`TestUndoSeesThroughAClockTurnedBack` holds both the back-dated edit and the honest late one.

A date between that version and the given time is possible both for the owner's offline work and for a thief. Undoing
such changes deletes honest work, and failing on them leaves no time that succeeds. They stay, and are listed as `unsure`.

## A second undo

An undo with too late a time restores one of the thief's earlier versions, under the undoer's signature. A second undo
took that for someone's later edit, left it, and succeeded. Marking an undo's versions would need a new field, and would
miss a `restore PATH` that did the same by hand. So a version counts as the thief's if it replaces one that is being
undone and looks exactly like another that is: same name, bytes, mode and time. It holds nothing of its writer's.
`TestLaterUndoFinishesTheJob` goes back in three steps on two devices, through renames and deletions.

## What absent members bring

The manual used to say "run the undo again when a device returns", which nobody would remember, and which
[struck the replacement](verdict.md#two-devices-of-one-name) if it had the same name. An undo in the membership log would
reach every device, but released ones could not read it. So the device that ran the undo keeps a note, and runs it again
when a member connects. A member that shares our log takes nothing more from the thief, so the note goes once we have
caught up with each. The note has a MAC, since it can delete files on every device.

## A new circle

`init --new-circle` reused the routine of a returning device, which saves each current file anew by its path. That
dropped history, and gave a conflict copy the name of a deleted file. A founder has nobody else's files to protect, so
it now copies the versions with their links, oldest first. The copies are all made within moments, which thinning would
take for a burst, so each is marked as carried. The enrolment cannot be carried: its key founds circles in the user's
name, so no home keeps it. The command asks for the file again, or for `--no-enrol`.

## The order of history

History was listed in the order of arrival, which the log makes causal. A checkpoint's versions come from any member at any time, and so does an envelope that was damaged. The outside check saw a plain `restore`
go back too far on a device whose content had been erased, and the erasure was suspected. A new check of the simulator failed 7 schedules in 1,200, and the six that were traced were all of late arrival.

Reading for this found worse. A version that came after its successor did not learn what had replaced it. An undo on a new device would then remove a thief's edit and bring nothing back.
The successor now leaves a row for it, which goes when that successor is forgotten.

A version now comes after those that it is known to replace. Where the versions between two are gone, only dates are left, and the question was which versions should go by theirs.

| Goes by its date | Result |
|---|---|
| What a checkpoint covers, if it was replaced in the instant that it came | 4 of 1,500 schedules failed. An order that had been right was spoilt by a wrong clock. |
| What came after its replacer | 1 in 3,000. A forgotten version can come again, ahead of a rival's edit of it. |
| **What was known to be replaced before it came** | Chosen. None of 13,000. |

The last two figures are from a check that asks less than the first: where any clock is wrong, it holds only direct replacements to their order. Across a gap, a wrong clock can still misplace a version that came late.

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

# Walks that show only at ten times the size

## The problem

Nothing that runs for each save or arrival may go through all parcels, units or waiting versions. Three scripts showed such walks: see [parcels](listing-classes.md) and [units](arranging-units.md).
To find the rest, real devices with three hubs and a standby were profiled in these states:

- 26,000 saves and deletions while the other member was off, and then single saves, edits of a large file and deletions.
- 12,000 files made, saved by renaming, moved and deleted on the mount, with the other member off. Then 6,000 with one member on and a spare off.
- 10,000 conflict copies; 21,000 units; 3,000 rules files; a log of 840 records; and 10,000 parcels of an evicted device.

## What was found

Each figure is CPU from one run, on a busy machine.

| Walk | Before | Fix | After |
|---|---|---|---|
| Each deletion searched all blocked deletions, and the saves that they follow, for a group that could pass | 42 ms after 26,000 saves; 4 ms at first | No search for a version that is plainly stuck | 10 ms |
| Each commit of a collector looked at every hidden version | 2 s of 10, for 12,000 saves of one file | It remembers which are hidden | Not timed alone |
| `status` read a file's whole past while an edit of it was coming | 0.6 s of those 10 | It reads at most 512 versions | Not timed alone |
| Each stalled parcel added up all the others | 1.4 s of 23 | A running sum | Not timed alone |
| With 32 half-full parcels for a spare, each new one was merged with one at once, and each arrival counted them all | 3.5 to 4.0 ms for each deletion that arrives | Those are made again only once outdated, and looked at once a minute | 1.9 to 2.2 ms |
| The news listed all conflict copies after any save | 110 ms for 10,000 | The tree counts changes to them | Not timed |
| Each save asked every parcel of an evicted device whether it had work left | 26 ms for 10,000 | It stops at the first | 10 ms |
| [Rules files](bugs/many-rules-files-cost-with-the-square.md), and [a full log](bugs/full-log-costs-the-hub-with-the-square.md) | | | |

A spare's parcels can now be up to twice as many, since one that is over half full is left alone.

## Sparing the search for groups

A deletion can settle together with the unsynced versions that it replaces. To keep that answer up to date as versions come looked hard, since a new replacer can free an old one.
So the search is as it was, and is only called for less often. A group that could not pass before has a member that has just changed. If that member
depends on a version with neither content nor a replacer, which a look at 64 nearly always finds, no such group can pass.

A build that searched whenever the shortcut did not, and failed if that found a group, passed 525 schedules in four scenes.

## What still grows

| Cost | Measured | Why it stays |
|---|---|---|
| A set of versions with gaps is a bitmap, and each change copies it. Planning a deposit makes dozens. | About 0.2 ms of a save, after 40,000 | It ends at 8 KB for each chain. |
| A snapshot of the index writes every pending version's edges. | About 20 ms in 20 saves, with 26,000 pending | It is not for each save. To write only changes needs rows for them. |
| A device looks at every parcel that it has yet to store, at most once in 100 ms and 10 µs for each parcel. An evicted device's stay so until they are recovered, and a cache's for a week. | 4.5 ms for 10,000 | A verdict rests on a dozen parts of the replica, and one that is missed would keep a depot full. |
| `status` counts an evicted device's changes parcel by parcel, and reads every rules file. | 27 ms for 10,000 parcels; 33 ms for 3,000 rules files | Only a user or a program asks for it. |
| A change of members goes through the whole log several times. | 50 to 70 ms on a device with 840 records; 13 to 17 ms with 20 | The log is bounded. |
| `recover` holds all the changes in memory, and fetches them twice: to list them, and to take them. | 8 s for 10,000 parcels, of which 5 s opens them. 338 MB for 100,000 files, in 0.4.0. | It grows in step with the job, and was not tried. |

# Proving the depot at real sizes

The simulator and the lab had passed a depot that failed at real sizes, because their depots were roomy and their files small. Two tools were made before [the new rules](depot-at-size.md) were built, so that each could be seen to fail first.
The figures are [on the page of that time](figures-of-0.3.md#a-depot-that-is-short-of-room).

## The tight scenes

A chunk has up to 112 KiB and a part is a sixteenth of the quota, so 2 MiB is the least quota at which every rule has room to act. A schedule writes at most five quotas, and takes about a second.
Its steps come from a random source of their own, so that it can be played again without the spare.

Before the new rules, of 24 schedules with a spare, 5 failed check 2, 5 check 3, 19 check 5, 3 check 8 and 3 check 9. Once the rules were in, the scenes found:

| Fault | Check |
|---|---|
| A device forgot at each start that a member had a file which waited for another. It sent that file again as having one copy, which displaced the other's parts, for ever. | 3 |
| A file of under 1 MiB that had nearly crossed in parts was sent again whole. | 4: it came later *without* the spare |
| A device saved over a large file that it had never had. Its author went on sending parts of that, which were refused, and which kept out the parts that the successor waited for, for ever. | 3 |
| An edit of a large file was deleted before a third device had its base. The base was sent for it in parts, and refused, at every sitting. | 5 |
| After a join, a sealed version went as a draft for the newcomer, was withdrawn as sealed, and was due again: 600 parcels in 3 s. | None. It was seen in the trace of a false alarm. |

The model's check 4 asks for the same files with and without the spare. In the product each parcel has a few bytes for each member, so a file that only just fits can go either way. So can one that depends on which lane was the quicker. A difference now counts only if it holds in four more pairs of plays, with other delays and a chunk less of quota on the side without the spare.
Its first two false alarms were the drawn names of conflict copies, and the order among files of equal size. Check 9 first counted the copies that really exist, and must count those that the hub has been told of.

## The benchmark

It runs the program from outside, so that 0.3.1 can be given the same days. A device edits only files that it has made, so the work does not depend on what has arrived.
One process makes all new files, which is the worst case for order. Saves by renaming each have a process of their own.
No clock is moved, so "a member 30 days away" is a spare that is off for 20,000 saves. The links are fast, so a sitting is never too short.

Two of its first figures were wrong. With a spare, 0.3.1 seemed to send 10 kB for a tagged photo, since the depot still held the old chunks for the spare. That row has no spare now.
And the hub's book seemed as large as ever. It is rewritten once an hour, and remembers for ten minutes what has gone, while the row makes a month's saves in five. It now gives both sizes.

## The misses

| Miss | Why |
|---|---|
| Photos are 8 to 11 points short. | [An import](order-and-slow-saves.md#an-import-of-photos) of 1.4 quotas goes in its program's order, and files with one copy get 14/16 of the quota. The best takes the smallest first, in all of it. By arithmetic that is about 210 photos of 350 against 275, which is the whole gap. |
| Films are 2.2 points short in one seed. | Three of its 23 large files, which the best fits in. It writes 17 quotas in ten sittings, and two files had yet to come after six more rounds. |
| Three devices send 2.8 to 3.1 times the new bytes. | The model gave 2.5: what the next device has collected gives way, and is sent again for the one after. It was not tuned. |
| A new device lists nothing at its first sitting. | It lists only after an answer to its own question, which takes a member's turn. [Depositing its names sooner](depot-parts.md#a-new-device-by-turns) did not help. |
| The book has 463 kB. | A circle's only keeper writes each block twice, so that is about 230 kB of records. |

One more schedule failed check 4, since [the parts of a deleted file stayed for the spare](bugs/parts-of-a-deleted-file-keep-others-out.md).

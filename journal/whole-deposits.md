# An edit is deposited whole

## The problem

0.4.0 called an edit deposited once the depot had its difference from a member's copy. The member had to guess which of its old versions an unread deposit might need. Two releases each added more evidence to that guess, and [nine scripts](bugs/deposited-edit-rests-on-a-copy-that-is-freed.md) still lost an edit.

## The options

| Option | Result |
|---|---|
| The holder keeps a base until it has durable proof | It does not help an author that builds on a version which is freed already, nor a holder that is put back from a backup. |
| Send the whole file at once | An edit of 20 MB did not arrive when the lid closed after 2 s at 10 Mbit/s. |
| **Send the difference, then the rest, up to 64 MiB or a sixteenth of the quota** | Chosen. The edit arrives as soon as it did, and is called deposited later. |

## The details

**Which later edits need no rest?** One that builds on a parcel with all of the earlier version, since the depot keeps that parcel's chunks for it. The prototype remembered those edits in memory, so each restart made them differences again, and a large one lost its verdict.
A new mark in the label was the next idea. Neither is needed: such a content can be had from the depot alone, so the label leaves it out of `Partial`. That is true for a reader of any release.

That label misled the merging of parcels for a spare: it listed all of such an edit's chunks, and a small room refused it at every start (2 of 823 tight schedules). Such parcels now stay unmerged if their chunks do not fit.

**Only on a parcel that no member has reported.** Otherwise a spare in a drawer would keep a chain of all earlier differences at the worth of the newest. After a collection the next edit lists all of its chunks, and the depot says which it lacks.

**A difference does not wait for the rest of the edit before it.** In the prototype the second save waited until all of the first had left, and so would not have arrived if the lid had closed then.

**Rests have a tier of their own,** after the files of which the depot has nothing. They never go in parts, unless a member has said that the difference is too little.

**What follows a difference.** A program's next save follows its edit, and so is not called deposited until the rest has gone. Leaving the edit out of that order, as drafts are, would get the verdict sooner, but an index could then show without its data. The order stays. A wait has the rests sent of all that it follows.

**Who asks for a rest.** Every command waits for `synced` by default, and looks at "deposited" only to word its failure. So the wait alone cannot be the sign, or each `put` would send gigabytes. `--wait deposited` says so itself.

## What it costs

A small edit of a synced file, with the other device off, at 10 Mbit/s. Each was run once.

| File | First edit | Next edit |
|---|---|---|
| 20 MB, in 0.4.0 | 5 kB, 0.1 s | 2 kB |
| 20 MB | 20.4 MB, 16.7 s. It arrives if the lid closes after 2 s. | 2.5 kB, 0.1 s |
| 20 MB that the hubs keep for a rescue | 29 kB, 0.2 s | 2.6 kB |
| 100 MB, with `--wait deposited` | 101 MB, 81 s, for both edits together | |

The worst case is many small edits of different files. Adding 300 bytes to each of 15 photos of 3 MB now sends 48.8 MB.

The days' benchmarks, with seed 1, once each and side by side on a busy machine:

| Days | Bytes sent over new bytes: 0.4.0, now | Saves at the next sitting, %: 0.4.0, now |
|---|---|---|
| Office | 0.99, 0.99 | 100, 100 |
| Photos | 1.39, 1.45 | 75.8, 74.6 |
| Films | 1.17, 1.20 | 90.2, 88.6 |
| Research | 2.87, 3.06 | 98.2, 98.2 |

That is at most 7% more bytes. One run cannot tell it from chance, since 0.4.0's own seeds differ by more. I had expected far more, but the quota of 128 MiB puts the bound at 8 MiB, and rescues are on, so the depot has most chunks already. A personal hub will pay more.

## The simulator

It had missed the whole family: it never purged, so no chunk was freed, and it excused a file that its holders had let go as deleted. The scene `lost-laptop` has edits and renames of files of up to 600 kB, histories of a minute or a byte, purges, kills, sittings with no hub, and an eviction before `recover`. Its last check has no excuse. On 0.4.0, 153 of 300 schedules fail.

Its first sweep hung in 12 of 849 schedules. That was the simulator's own: a purge brings a checkpoint, and the one thread entered the store twice.
With that mended, 24,676 fresh schedules lost nothing: 17,568 from seed 27000000000, and 7,108 from 27200000000 on a later build.

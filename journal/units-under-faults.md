# Units under power cuts and checkpoints

## The problem

[A unit](units.md) must only ever be in a state that one device had. Six schedules of `TestUnits` broke that, and none had been traced. Of 3,000 fresh ones, 16 failed.
Two of those were worse than a mixed state: a change that had been called saved was gone.

The cause was taken to be one or two slips. There were about twenty. Each was found from a trace of every version that entered, was parked or was unpacked on the failing device.
Once those passed, a harsher mix found more: three times the power cuts, more meetings, and 8 to 50 steps between calls in place of 30. Its seeds start at 1,000,000.
Any change to a replica's frames gives a seed another schedule, so the seeds below name traces, and `unit_faults_test.go` has the tests.

## The six

| Seed | The guess | The cause |
|---|---|---|
| 11059 | `copyParked` makes a partial copy. | It did, but only since the replay had lost a hold. So it ended a unit in which the device had gone on working, and history off then dropped the common files. |
| 11013, 11147 | The same | A peer had a change that a power cut took from its author. The author went on from the earlier state, so nobody had the rest of the forgotten one. |
| 9218 | `rebuild` takes only a part of a move. | A parked move that was deleted became a stub, and `rebuild` took every late stub for the other side's. |
| 11083 | A gap closes before all parts of a `put` have come. | No gap opened. The change followed a version that a checkpoint had listed and not yet brought. |
| 9205 | A replay shows a move without its directory. | That was right. The directory was a stub, since its segment had been compacted before the index was saved. |

Refusing the partial copy would have hidden the user's work. It stays as the last resort, and now keeps the files of a directory whose name is lost.

## A device that forgets its own change

| Option | Outcome |
|---|---|
| Drop a forgotten change that cannot be made whole | Not built. A restored disk looks the same, and its change may have been synced. |
| After each start, keep a unit's history until every member has been heard | Not built. A second power cut forgets what was kept, and a sleeping member turns history on for months. |
| Send a change to a unit only once its header is durable, if history is off | Built first. With history on, 3 of 6,000 harsh schedules then merged the two sides, by the fault under "A restored home". |
| **Do that always** | It puts one local fsync before the round trip, for changes to units and whatever is written during that fsync. [Its cost](#what-the-fsync-costs) is small. |

At first the held versions were queued again as for a peer that has just connected. A small file then waited for minutes behind a large object of the same `put`.
They now enter the queue in their own order and lanes.

A header can still be durable without its content. So a unit keeps its history while a change of the device's own is waiting or parked there.

## Saved, and then lost

In 21493 and 22343, a small change was durable while the `put` before it was not, since that had taken the bulk lane. The replay found the `put` torn, and dropped all that rested on it.
A change to a unit now waits for the bulk commit while any unit's content does. That was not enough at first: a deletion counted as saved with its header alone.

A torn change used to be dropped at once. It now waits until what it lacks has come or been waived, and is dropped only if no mark shows that it was ever durable.

## Gaps

| Seed | Cause | Now |
|---|---|---|
| 20021, 22217 | A gap closed well under a hold. Another side then branched off one of its skipped states, and showed first. | A unit remembers such a stride until it has shown. |
| 21593 | After a gap that closed badly, a third side went on from a skipped state. | Whatever shares a change with that gap is a fork. |
| 20263 | A checkpoint removed a file before anything had been parked. | Its removals open the gap themselves. |
| 1002323 | Those removals waited for *all* parked versions, and so stayed behind when their state showed. | They go with that state. |
| 21124, 1001308 | A power cut left a change without the content, or the header, of an earlier one. | Its lot awaits them. |
| 22127 | A checkpoint had been fetched, but a file's successor had yet to take effect. | That is still owed. |
| 20503, 1003651 | `rebuild` called a state whole, though a checkpoint had forgotten the versions that deleted one of its files. | It must account for each replacer, and for all that the side replaces. |

The first fix for strides passed 1,500 fresh schedules, and failed its own directed test 8 times in 8. It compared the branch with the state that shows, which by then had moved into the gap.
Another used `Header.Past` for what a version follows. That leaves out the version's own chain.

## Replays

A replay has neither the holds nor the order in which versions took effect, so it can come to another side of a fork than the one whose files were kept.

- Others' ends wait until it is over, and come after the changes.
- A change of the device's own that has a mark shows, whatever gap it is in.
- A waiting version that lacks nothing takes effect before its successor, and is not skipped.
- A segment that would be replayed is compacted only after the index has been saved, unless for an eviction or a purge.

The commonest harsh failure was a checkpoint. The other side's versions make this side's files dead, and a replay dropped all that is dead, so the device lost its own state.

| Option | Outcome |
|---|---|
| Save the index before the checkpoint | Not built. Versions come meanwhile, and a rebuilt index would still lose them. |
| Replay a unit's dead versions like any others, and remove them at the end | Fixed 3 of 4. But where a successor had been compacted away, old files came back. |
| **That, and list in the checkpoints' file which dead versions a unit still shows** | All others are forced out. The list also tells which side had shown. |

## Copies that bred

In 20987 and 1020575, a program held a copy that its peers had deleted as spare. Its device ended each other copy of that state for the sake of the held one.
To the peers that end was a fork, so they copied again, for as long as the hold lasted. Now nothing is ended for the sake of a unit that has a parked end.
These were found last, since the sweep counted failures, and a batch that timed out showed none.

## Numbers

Each row has seeds that no earlier one had.

| Build | Schedules | Failed |
|---|---|---|
| 62e6665c | 3,000 ordinary, from 20000 | 16, and 1 never ended |
| After the first fixes | 3,000 harsh, from 1006000 | 9, and 2 never ended |
| fd291f44 | 3,000 ordinary, from 70000 | 0 |
| fd291f44 | 1,500 harsh, from 1020000 | 1, by the test's own fault below, and 1 never ended |
| With the fix for that | 3,000 ordinary, from 80000 | 0 |

One that never ended hid the results of up to 49 others in its batch.

At fd291f44, `lockbox-lab sim` passed 3,000 schedules, and 200 random git histories on two mounts left no bad state.

## What the fsync costs

Two mounts on loopback, and 60 times `git commit -a` of one small file followed by `lockbox sync`. The two builds ran by turns. Times are in ms, one for each run, and include starting both programs.

| Machine | Build | Median until synced | 90th percentile | Median of git alone |
|---|---|---|---|---|
| 32 idle cores, fsync 0.5 ms | cd228e47 | 66.8, 62.8, 65.8 | 72, 68, 72 | 49.2, 46.5, 48.5 |
| | 238ce833 | 62.6, 68.8, 66.9 | 68, 73, 72 | 44.8, 50.6, 48.6 |
| A load that rose from 190 to 300, fsync 2 to 4 ms | cd228e47 | 159, 178, 205, 204 | 223, 233, 262, 300 | 123, 136, 157, 165 |
| | 238ce833 | 176, 203, 210, 292 | 244, 288, 274, 390 | 125, 155, 162, 218 |

When idle, the totals overlap, and the part after git is about 1 ms longer. Under load the later build was slower in each pair, but it always ran second, at a higher load.
Other commits lie between the two. No slow disk was tried.

## A restored home

A line keeps two tags for each writer, and an older run stands for any. After three restarts or `put`s, each with a change, a restored device's line so included the run that it had forgotten.
The two sides merged file by file.

| Option | Outcome |
|---|---|
| More tags, or a writer for each run | Not built. It only moves the number, and sooner pushes other writers off the line. |
| Keep a tag until a peer has heard of it | Not built. That peer need not be the one that has the forgotten run. |
| Another writer at each start that takes the home for a copy | 5 of 12 directed schedules failed. A home passed for a copy until a second after its start, so 28 short runs filled the line. |
| **That, once for each restore** | The root record has a *life*, which goes into half of the writer. A start that changes it marks the home as the original at once. 0 of 36 failed, and 12 of 12 with the restore hidden. |

A start that is the first to miss some headers takes another life too, which covers a store that is put back alone. The other half of the writer still tells whose a stub may be.
Two lives are equal once in 65,535.

## A second reading

`SharesBeyond` took a run with no tag to share nothing. So the fix for strides held only until the skipped state's writer had made changes in two more runs: its directed test then failed 8 times in 8.
Such a run now matches any of its writer's, and one with no writer any at all.

| Build | Check | Failed |
|---|---|---|
| 238ce833 | `lockbox-lab sim`, 3,000 from 7730000000 | 0 |
| 238ce833 | 200 random git histories on two mounts | 0 |
| With lives and that fix | `TestUnits`, 500 from 774000 | 0 |
| The same | `TestUnits` with a rebuilt index in place of each power cut, 120 from 775000 | 0 |
| The same | `lockbox-lab sim`, 1,000 from 7740000000 | 0 |

## What is left

- **A rollback that no start can notice** is now [caught by the seal](bugs/unit-in-a-state-that-none-had.md).
- **An index that is rebuilt with history off, while a fork is parked.** The guess was a state that lacks files, and none was seen. But a device that has written neither side loses the one that it showed.
  In 12 of 12 directed schedules it did: 8 showed no unit, and 4 another state, such as one from eight changes before. All came right once it had met a peer that had made a side. It was not tried with both of those lost.
  The replay skips the stubs, so both sides fall into one gap, which closes badly. The fix is to keep outside the index which state a unit with a fork shows, and to close the gap along that line.
  To see it in `test/foldersim`: A makes three `put`s, and A and B then save four times apart. Three minutes pass, and C restarts. All meet with `Reconcile` put off, and C starts without its `table.manifest`.
  With no fork, or on a side's author, the state stayed. With history on, 2 of 36 showed another whole state, and had their own back within a minute, alone.
- A power cut in a purge or an eviction also replays stubs. No test forces this.
- `TestUnits` counts a state as saved after a call that changed nothing and wrote nothing, such as a rename onto itself. If the change before it was not yet durable, a power cut fails the schedule.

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
| Send a change to a unit only once its header is durable, if history is off | Built first. With history on, 3 of 6,000 harsh schedules then merged the two sides, by the fault under "What is left". |
| **Do that always** | It puts one local fsync before the round trip, for changes to units and whatever is written during that fsync. The cost was not measured. |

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

## What is left

- **A restored disk that works apart for long.** A line keeps two tags for each writer, and an older run stands for any. After three restarts or `put`s, each with a change,
  the device's line so includes the run that it has forgotten, and the two sides merge file by file ([script](../test/known/testdata/unit-in-a-state-that-none-had.py)). More tags would only move the number, and would sooner push other writers off the line.
  A new writer for a restored home would close it wherever the restore is noticed.
- An index that is rebuilt with history off, or a power cut in a purge or an eviction, replays stubs, which have no stamps. If a fork is parked then, the state may lack files. No test forces this.
- `TestUnits` counts a state as saved after a call that changed nothing and wrote nothing, such as a rename onto itself. If the change before it was not yet durable, a power cut fails the schedule.

# Making the checks fail first

## The problem

The simulator had passed hundreds of thousands of schedules on a core that lost fsynced edits. Three things explained that. It never patched, linked, restored or
undid. It accepted every read that ended with "not here". And any theft relaxed a whole schedule, which was 31% of them. So the checks were changed before the rule was,
and were required to find two known bugs by themselves: an edit of an absent file that vanishes, and a rename beside an old conflict that leaves a stale twin.

## What each change found

All figures are for the core of format 2.

| Change | Found |
|---|---|
| An edit may hide another only if it is here, or was on two devices | 117 of 1,000 schedules. This is the old rule itself. |
| Appends, patches, links, modes, restores and undos in the usual schedules, and two of them at once on one file | The stale twin once in 3,000, at best. |
| `working-apart`: the same operations with partitions and no other fault, and half of all renames to a name that is free | The stale twin in 17 of 3,000, at a quarter of the cost. |
| `foldersim`: edits through `files` on caches that hold nothing, with no history | The vanishing edit in 3 of 200. It needed the cache to be cut off right after its edit. Before that step was added, only unreadable chunks showed. |
| The outside check: writers that do not read first | Versions in history that nobody could read. It did not find the vanishing edit in the three runs tried, since its devices keep history for 30 days. |
| "A renamed file does not have its old name", first outside and then in the simulator | A new bug, in 13 of 3,000: rename one name of a hard link while another device removes the other, and the first name comes back. |

The vanishing edit cannot be found by `test/sim`, which drives the replica and so has its own copy of what `files` does. It checks the replica's half of that rule, and
`foldersim` the whole.

## Blind writers need another kind of record

The judge knows what a save replaced because its client read that. A client that must not read cannot say. Three ways round were weighed.

- Make each version's size unique, and `fstat` the open file. A patch keeps the size, and a patch with an append is two versions.
- Edit only what every member had at the last audit. Then nothing races the edit, and the race is the bug.
- Have each write add a mark that nothing removes, and require every durable mark to be in some file. This was chosen. It needs no ancestry at all, and the same idea serves `foldersim`.

## "Not here"

Judging each read as it fails needs a holder that has been in reach for a while, and a random script is seldom quiet for ten seconds. So half the schedules end with a lull: the faults
stay as they are, and every device reads all that it lacks. The mutant whose reader asks nobody is caught by seed 15.

## The excuses

| Before | Now |
|---|---|
| Any read that ends with "not here" | Only with no holder steadily in reach |
| After a theft: any file listed without content | Only a text that the thief claimed to hold |
| After a theft: a device may deny a save that everybody had | Gone. No schedule has needed it. |
| After a theft, a rotten disk or any lost save: a replaced version may be written again | Gone, with the ancestors of given-up saves. Only a user's own restore or undo explains it. |
| Any deletion, even a torn one or a thief's | Only one whose header the survivors have. A restore is excused only by later ones. |
| A later save at the same path, after a crash | Gone |
| `sync` may report a loss for good, once the device has lost a disk | Only if the device made a save before that loss |
| A cache may drop a copy if anybody ever tried to replace the file | One missing holder for each that had the file and has heard of that |
| The judge: any change to its path in the round excuses an unreadable file on a cache | Only a new file or name that is unsynced, or a replacement within five seconds of the read |
| The judge: a deletion that failed for lack of space | Only on the mount, where it may be the fsync that failed |
| The judge: a save over a file from before the run; `verify` on erased history | Only after a start; only in the round of the erasure |

In 5,000 schedules, with 121,060 saves owed, 17,994 drops and 10,710 reads, they were used this often:

| Excuse | Uses |
|---|---|
| A drop on the word of a thief or a lost disk | 1,911 |
| A read with no holder in reach | 864 |
| Renamed by another save too | 149 |
| Lost with all that held it | 141 |
| A drop as a holder replaced it | 59 |
| Named a file that was elsewhere | 27 |
| Listed for an author that lost it | 22 |
| Follows a save that was lost | 13 |
| Dropped, and both other copies lost; saved, and waits for a file that is elsewhere | 6 each |
| Kept listed after its holders saw it removed | 2 |
| Its second copy was a lie; never synced, for want of what it names | 0 here, and up to 32 in other sweeps of 10,000 |

One of these gives way to the product. A rename, link or undo of a file that is elsewhere and unsynced is on its own disk once it is called saved, but after a power cut it shows
again only when that file does. The check first demanded that it show at once. Nothing is lost meanwhile, and the last checks still hold the change to account.

The twin still does not require that an echo or a restored version is shown. Its text is held to account by the ledger instead.

## What they found in the new core

Its first version failed 53 schedules in 1,000, most of them for want of a twin that knew the new rule. With that, sweeps of 8,000 to 10,000 fresh seeds failed 8.6, 3.8, 2.4, 1.9, 1.0 and 0.8 in 1,000 as fixes came.

- A checkpoint made a cache vouch again for a copy that it was about to drop. Two caches then dropped on each other's word, and one copy was left.
- A rename of a lost new file stayed pending for good, and so did all that its program did afterwards. The folders never agreed again.
- An undo took another device's side of a conflict, which its suspect had only set apart as a file of its own.
- After an erasure, a device served the version before a synced one, in four different ways. The mark had not been durable.
- Two endless loops under the lock, and a checkpoint that showed a change ahead of the one that it followed.

**No clean million exists.** The last sweep, at e7a8bf2, failed 7 of 12,000. Five were answers older than a synced save, on a device whose content had just been erased (seeds 11030435,
11030496, 11034248, 11039567 and 11041996). In two the folders differed for good: an author showed its own change, which waits on the others for a save that is lost (11039695 and 11030210).
An earlier sweep also had a synced save that never showed for that reason.

All 36 mutants were caught, at ee278eb or just before. The unbroken product did not pass the first 3,000 seeds then, so that step of `lockbox-lab mutate` was left out. Seed 492 is the first
that fails: a rename of a lost file stays listed. One mutant was caught by seed 627, which passes unbroken, and the rest by seeds below 200, which CI plays.

## Wrong alarms

About half of all failures in the first sweeps were the check's. Nearly all came from hard links beside conflicts, where one operation writes several versions: an edit of a
conflict copy takes one name and leaves the others, and a change to one side may write the other again as a file of its own. Outside, a run of renames may lose to a longer run
on the other side of a partition, and the first rule knew only of a rival for the same name.

## The other loosened checks

| Check | Verdict |
|---|---|
| `TestLinksMadeAndEditedApart` | Restored. A file in conflict takes a further name again, and every content is named. |
| Sharing a link with CUBIC | Restored: 25 to 60% on every path. |
| The small swarm | It repeats a refused eviction only once the hubs' faults have begun, and waits for a circle to attach before evicting from it. Its limit stays at two minutes, since speed is for benchmarks. |
| `TestSmokeInShards` | It plays a workload with each kind of fault, but one to a circle, so that no outcome depends on the pace. `TestSmoke` kept the races, and the clock, until [later](#what-that-reading-left). |
| `randomStep`'s links | Sound. It forgives only a conflict copy that has the same bytes as the file. |
| The waits across an unlock | Sound. An error only makes them wait on. |
| `BenchmarkYears`, every 73 days | Sound. It was every 365, and asserts nothing. |
| The judge: two programs on one version; a second evicted device | Sound. Each needs the very change or eviction that explains it. |

## A second reading of this round's changed checks

Each existing check that the round changed was read against format 2's, by someone who had written none of them. Where one was looser, the stricter form was run.
With the four narrower excuses, seeds 1 to 2,000 pass.

| Check | Verdict |
|---|---|
| Simulator: a peer's acknowledged copy may be waiting | **Narrowed.** It covered any waiting copy, uncounted. Now something that the save follows or replaces must be waiting or incomplete on that disk. |
| A change to an absent file may wait after a power cut | **Narrowed.** The file must still be absent from the synced disk. |
| The twin need not wait for a lost predecessor | **Narrowed.** It must have been able to pass for synced, or be waived, or be known only by its header. This one is still not counted, and has no doctored record. |
| A rename may lose to a change of the file's other names | **Narrowed.** The comment said "made apart", and the code asked only for another device. The rival must now have seen the old name. |
| `TestExportAndEvictionLeaveFormat1AsItIs` | **Tightened** to exactly two new files, with their bytes. One is the format marker, so 0.1.0 no longer opens a removed home that this release has started. |
| `TestEvictionWarnsOfAFileThatIsHereOnlyAsAnEdit`, deleted | Its state cannot arise, but it was the one unit test of `OnlyOn`. **Replaced** by one that looks before and after the edit. |
| `TestSavePassesTheCopiesOfAnEarlierOne` | **Still looser.** Among four devices, a save behind 2.5 MB may take 1.5 round trips over its floor, not 0.75. The old bound failed 2 runs of 4, with medians of 40 and 42 ms against 39. Passing on costs that. |
| `TestMemberThatMissedARemovalIsReachedSoonAfterAHeal` | **Still looser**, 355 ms for 340, and by no design. The old bound failed 2 runs of 400, about as often as before the round. Crossed dials are a guess at the cause. |
| `TestDamagedReplacementIsNoCopyOfWhatItReplaced` | **Still looser.** The replaced save used to get a second copy by itself. It is now dead, never called synced, and comes back only by a restore. That follows from the firm rule. |
| `TestFixedSeeds` | Stricter: the same seeds, 180 more, and nine more things that must happen. |
| `foldersim`: rules outlive a power cut | Sound. A file stays ignored without its rules, and every look still fails on a secret that is sent. Only `unignore` or a move now releases one, which is stricter. |
| The two other deleted tests of the core | Sound. Vain waits and edits of part of an absent file are gone. An edit that does not fit is tested to be refused before it is fetched. |
| The core's other changes; `TestADayOnASmallDisk`; the scheduler's tests; locking, enrolment, upgrade and ignore tests; `randomStep` | Each follows from a designed change, and asserts the new outcome as exactly. |
| The page's wording, and `rowNames` | Sound. One follows `status`, and the other picks only a row's name. |
| `Folder.ForManyPrograms` | Fair to the workloads, whose operations are unrelated, and the lab's report says so. But the lab's mount then never waits on one program's order. That wait has no sound figure: the one run gave a p99 of 5.4 s, on a starved machine. |

## What that reading left

The last table left three tests looser than they had been and one excuse uncounted, and the judge's newest excuses had had no reader. Each was now read by someone who had not written it.

| Check | Verdict |
|---|---|
| The judge: a round with no audit before it counts losses from the start of the run | Sound. Only the lab has such a round, and a loss after the call still excuses nothing. |
| A run of renames may lose to another device's | Sound. The file must still have one of the names that it was given. |
| A linked file in conflict may keep an old name | Too wide: any two contents among its names would do, so a rename that left the same bytes under both passed. It was narrowed, and then **deleted** with the fault that it excused. |
| A link that only a removed device had | Too wide: it covered every unsynced link of a device that was removed in that round, even one that the members had taken. **Narrowed** to a name that the round's audit lacks, or that a rejoin may have brought. |
| A pause excuses a call that waited 5 s | Too wide: a pause of a moment excused a call that hung for a minute after it. **Narrowed** to a failure within 5 s of the pause. |
| A device may wait for its keepers | Wide, and left. Any trouble of a hub earlier in the round will do, but a round's faults last only about as long as a device may take to notice. |
| An ignored file may be sent by a device that had yet to get the rules | **Narrowed** to runs that begin on an earlier release, since a device now knows that there are rules. |
| `verify` may at first fail on erased history | **Deleted.** It must pass at once. |
| The twin need not wait for a lost predecessor | Deleting it failed 1 schedule in 4,000 (seed 2974), so it stays. It is now **counted**, and has two doctored records. |
| `TestManyPacketsOvertakenOrLost` | **Restored** from 1.75 times the floor to 1.5. It has no clock, and its worst case is 1.34. |
| `TestMemberThatMissedARemovalIsReachedSoonAfterAHeal` | **Restored** to 340 ms. The timed device now refuses dials, so none can cross its own, or stand in for it. |
| `TestDamagedReplacementIsNoCopyOfWhatItReplaced` | Its one assertion held only if the save was called synced, which it no longer was. It is **exact** again: not synced, still whole on its author, counted as having no copy, and back after a restore. |
| `TestSavePassesTheCopiesOfAnEarlierOne` | **Tightened, and still looser**: one round trip over the floor (44 ms), where it had 1.5 and once had 0.75 (39 ms). Medians of five tries ran from 35 to 45 ms, and 14 of 40 were over 39. Medians of fifteen run from 36.6 to 40.5, and 5 of 25 are over. Passing a large file on does cost that. |

**`TestSmoke` and the clock.** To find what went by the clock, the lab's process was frozen for over half of each run, one to two seconds at a time. One run in three of `smoke.json` then reported a lost write,
and bytes that nobody had written. That was the lab's own fault. A device that was killed late had run an operation which, by the plan, belonged to its next life, and that life ran it again.
Each life now keeps to its own operations. Seven runs passed afterwards under the same freezing. The first attempt at freezing gave a false alarm of its own, by waking a process that the lab had paused.

The lab's judge still takes membership from the plan's times, so `TestSmoke` now plays the workload that has one fault to a circle. That gained the saves of a stale writer, a thief and both sides of a partition.
It **no longer tries** a join against an eviction, or two lost disks in one circle. The simulator and the outside check have both.

**The checks that changed with the fixes.**

| Change | Verdict |
|---|---|
| A holder that a drop found durable is not excused by a later kill | Sound. Such a file may be listed without content only if it was also deleted, which is stricter. |
| The twin wants the bytes of a provisional move; order is checked once a program could see the change | Sound. The check is put off, and not skipped. The excuse for a copy that waits on a peer is gone. |
| An undo may take what only the suspect's move kept; an unheard link may give back a name; a chosen copy may be a copy again | Sound. Each needs the rival change itself, and has its record. The first counts removals, and not distinct names. |
| `sync` may report another device's save as lost | Sound. The device must have held it and lost it, and it must be waived and out of reach. |
| A device may let go of a file that it knew only as deleted, before an edit of it came | Accepted, but wide: it does not ask how long the device had kept it. |
| A link that names its origin is no return of old bytes; choosing a copy is a rival rename | Sound. Each has its records. |
| `TestSavesOnASlowLongPathAreRepaired`, `TestSavesOnWiFi` | Sound. The same share of a larger sample. |
| `TestLargeSaveLeavesOnceAndIsPassedOn` | **Looser.** One of five smaller saves may be partly sent twice, as about one in forty is. The largest still may not. |
| `TestAddressChangesMidTransfer` | Sound. A failed send may end the session, but the device must still notice the change. |
| The judge and the audit, on [lost files](outside-check.md#the-open-seeds-again) | New, and read by a second reader, but for one later move of the condition on restores. Each names the very version. |
| A returning device's conflict copy need not show under a link that was made while it was out | New, and read by a second reader. The copy must be that device's, and first show in the round of its return. |

Reading the core beside those changes found one wrong answer. A device kept one last whole version for each file, and a conflict copy that was deleted took that place. With the holders away, the file then read as the deleted copy. 2822b54 fixed it.
The waiver of a former member's save (1352ab6) is sound: it retires nothing, and waits until every member is in reach.

## Speed

A schedule costs a sixth of a core-second. A quarter of that is checking the signatures of the membership log, each time that a check opens a replica on a copy of a disk. The rest is
flat. Avoiding it would need a hook in the product, and was not thought worth a quarter.

## Seven wrong alarms

Each of these seeds was read from its trace, and the product was right. Each passes on its own commit with the changed check. The excuses are counted, and have doctored records.

| Seed | What happened | The excuse needs |
|---|---|---|
| 300031153 on fefc700 | While a cache waited for its second yes, a restore replaced the version with one of the same bytes. The cache held that one too, so two copies were left. | The dropping device holds a successor with those bytes, which it has neither dropped nor seen replaced. It stands for one copy. |
| 300006175 on fefc700 | A rename set another device's side of a conflict apart as a file, while that device replaced it. An undo of the renamer took those bytes. | The suspect's version replaces the very version that the other did. This excuse existed for moves, uncounted. |
| 300026394 on fefc700 | One device renamed a name away and linked it back, while another renamed it apart. | The rename's author had seen fewer moves of the file than the link's. |
| 300039838 on fefc700 | One device renamed a linked file and deleted its directory, while another edited it. The edit survives under the name that it was made at. | The deletion took all of the file's names. |
| 10028629 on 77ec512 | A placeholder was renamed over a file, and was lost. The file came back. | The rename was never called synced, the bytes were on one device, and that has lost them. |
| 6007988 on d3c3240 | Two thieves claimed a restore of bytes that only one of them had. | Its author lacked the bytes, and both holders on the receipt are thieves. |
| 770314 on d3c3240 | A rival of an edit was deleted, and its history expired before the edit came without content. | See below. |

The excuse for a file that was let go as deleted asked only that a deletion was the first thing to replace some ancestor. That missed a deleted rival, and it would have covered a device that let
go of a version long after the edit had shown. Now every version that the device had must be under a deletion that is in effect there, and out of its history when the first surviving edit shows.
A margin of time was weighed instead, but history also expires by size.

Seed 10028629 showed a loose fact as well. A text passed for synced if its holder's log had one member, even when the holder had left and the member was another. It must now be the holder.

Seed 300031153 had a fault of the product beside the wrong alarm. A peer had replaced its checkpoint, and the news of that was held up while its answers were not. The device asked for the old checkpoint
214 times in 1.3 s, since the wait between pulls was forgotten whenever no header was lacking. A peer could have kept that up for good. The wait now lasts while a checkpoint is lacking too.
In 2,700 schedules since, no device sent one frame more than 40 times in a second.

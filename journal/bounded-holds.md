# Bounded holds of the lock

## The problem

In 200,000 files, restoring a tree, an undo or `conflicts` made saves and evictions wait 7 to 17 s. Expiring and checkpointing that much history held the lock for 39 s in all.
The goal is that nothing holds it for 20 ms at a million.

## Options

| Design | Verdict |
|---|---|
| Plan on a snapshot of the tree | Not built. The unsaved rows and the directories would have to be copy-on-write, which taxes every save, and a snapshot must hold back expiry and collection. A plan would also be old when it is written, which is what [brought deleted files back](migration.md#deleted-files-that-came-back). |
| Pause while planning, and write at the end | What `rm -r` did. It cannot serve a restore, since the history that it has chosen may expire, and it keeps a million drafts. |
| A state machine for each command | Not built. The walks are recursive, and there are six. |
| **A coroutine that hands over its drafts at each pause** | Chosen. The code stays a plain walk, nothing unlocks inside it, and a step is written in the hold that planned it. |

The price is that a long command is no transaction. Neither is `rm -r` on a disk. In a large undo, a path is reported as it is when its file's turn comes, so it can differ from the dry run's
if a directory above it is moved back first.

## Count rows, not versions

Loops had yielded every 128 versions. But a deletion replaces up to 512, and a version that is not in memory costs a block of the index, so such holds reached 70 to 120 ms.
The table now counts the rows that are touched, and eight for each block that it reads. Jobs and loops end a step at 1,024. That needs no clock, so a test can bound it.

## What timing the holds found

I timed every hold through an import, a removal, a restore, an undo, a purge and two joins, with 200,000 to 400,000 files, and sampled the stack of any that passed 14 ms. Most of the long ones
were in no place that reading had named.

| Longest hold | Cause | Now |
|---|---|---|
| 106 to 127 ms, in many places | The first scan after an import put every unsaved row of its kind in order. | It orders those that it can meet, and 2,048 more. |
| 94 ms, in the feed | It read every version that had been pushed meanwhile, to skip it. | It skips spans. |
| 55 ms, on a receiver | 128 deletions in a step | A version weighs what it replaces. |
| 73 and 52 ms, in a purge | 128 cold versions in a step | Paced by rows |
| Unbounded, found by the test | Asking whether a directory is empty read all its deleted rows. | A page of rows counts the deleted ones. |
| Unbounded, by reading | Two directories of one name recounted their whole trees, if the folder had any conflict. | An empty twin changes nothing, since contested names are now rows. A large merge starts a recount in steps. |

With a million files on 8 cores, and a save to this disk every 20 ms (`lockbox-lab bench million`):

| During | p99 | Worst |
|---|---|---|
| A restore | 21 ms | 83 ms |
| Planning an undo | 16 ms | 314 ms |
| A purge | 46 ms | 77 ms |

Those waits include an fsync on a busy disk, and the machine may have shared its host. Forgetting headers was paced only afterwards. The worst are not explained.

Still unbounded: writing stranded versions again, taking on a checkpoint that lists many versions which are replaced here, sorting the subdirectories of one directory, and a thief's crowds.

## Sets by chain

A set was one sorted list of spans. Once every other file of a million has been edited it has 500,000, and each change moved 5 MB. A B-tree of chains would have changed every caller.
A slice with an immutable bitmap for each chain keeps `nil`, `len`, `Clone` and `Equal` as they were, and a chain without gaps needs no bitmap. In that worst case a change takes 0.4 µs, and a difference 0.5 ms.
Since sets now cost by the chain, holds do not count spans.

## A new device after a removal and a restore

It takes every header: the files, their deletion, and the files again. On 8 cores, with 100,000 files, one run each:

| | Join |
|---|---|
| Each restored file names the deleted version as replaced | 14.6 s |
| The same, and tiny history comes with the listing (44cb8b4) | 11.1 s |
| A restored file names nothing, and history is fetched afterwards | 8.9 s |

I had added the naming so that a later undo could tell that a file was back. It made a peer assume that the content was there already, so a newcomer asked for each by itself, and it cost a cold lookup.
Sending history along treated the symptom, and at 200,000 files still took 27 s where 0.1.1 took 20. The origin tells an undo as much, so both are gone.

With the second row, a million took 186 s, and a join before the removal 43 s. The third was not run at a million. 0.1.1 took 10.1 s beside them, and the goal of 40 s is missed. The newcomer's lock is the limit:
a file's three changes take a few dozen lookups and writes, and none stands out. To meet the goal it would have to take the current files first and history afterwards, which needs a checkpoint made on demand.
A later profile, and two small gains, are in [slower than 0.1.1](slower-than-0.1.1.md#a-new-device-after-a-restore).

### Taking the current files first

This was tried, and not kept. No checkpoint is made after a removal and a restore, since only stubs count as needless and the removed files are still history. Two lines make history count too.
The feed then needs ten more to send what the checkpoint calls dead after it has said that the pull is answered.

The counts are for 50,000 files and two members in one process, and stop when the newcomer is filled. The times are from `lockbox-lab bench million`, on a machine with a load of about 60 on 32 cores. They are CPU seconds on all devices, and every run is shown.

| | Headers entered | Versions shown | MB received | 50,000 files | 100,000 files |
|---|---|---|---|---|---|
| A join before the removal | | | | 4.4, 4.7, 4.2 | 7.8 to 9.6, in eight runs |
| As it is | 102,153 | 101,002 | 84.6 | 11.2 | 22.1, 27.7 |
| With the checkpoint | 102,153 | 50,501 | 84.5 | 9.0 | 25.8, 20.7 |
| And history last | 50,501 | 50,501 | 46.9 | 7.7 | 12.6, 14.6 |
| And no history at all, as a bound | | | | | 12.2, 28.3 |

The checkpoint alone gains nothing that the spread does not hide. With history last the join costs about 1.6 times the first row, in place of 2.8. From 30 s that suggests about 50 s at a million, which was not run.
The 28.3 is probably a join that came before the checkpoint. That was not checked, and nothing makes a newcomer wait for one.

It is not safe. A device that has taken on a checkpoint reports all the headers under it, so nothing asks again for history that has not come. With the link cut just after the fill, the newcomer ended with none of the 50,501 past versions,
and did not know. A replacement laptop is the very device on which a thief's changes are undone. More checkpoints would also leave more returning devices to a signer's word, in place of the headers that say who deleted what.

To keep it, a device would also have to refuse an undo until its history had come, for a goal that it would probably still miss.

### History under an ordinary checkpoint

The same cut cost history there too. Cut just after the checkpoint, a newcomer ended with none of 1,501 past versions, and cut one frame later with 64. A stop or a kill did the same.

| Option | Why not |
|---|---|
| Send the checkpoint last. | The versions under it have gaps, and cannot be admitted without it. |
| Ask for all that is dead and not here, while the checkpoint is incomplete. | It brings back what has been purged. And the newest history can come after the last current file. |
| **Remember the dots that a checkpoint has skipped, and name them in pulls.** | Chosen. A pull could already name versions, so nothing new is sent. |

They are forgotten once a whole peer has answered, or every member. That costs one more round trip if the peer has forgotten some. Until then the device does not call itself whole.
A new device lists nothing before that, and so undoes nothing. A returning one can, with the history that it has. A filled store whose index is rebuilt forgets the set, since it cannot tell it from a purge.

## Small files

Thirty times Syncthing leaves 17 µs a file to each serial stage. On the 8-core machine the sender's lock took about 43:

| Under the sender's lock | µs a file |
|---|---|
| Plan | 7 |
| Seal, and sign | 3.3 and 3.4 |
| Wrap and append | 2.3 |
| Enter in the index and the firm rule | 11 |
| Queue, pick and wrap for the peer, and take its reports | 11 |
| The rest | 5 |

Reading the tar stream is a stage of 19. So sealing, signing and wrapping outside the lock could gain a fifth at most, and only if one batch were planned before the last is entered. A path that comes twice in a stream would then
conflict with itself. It was not built. Signatures of one change are made side by side, the index shares one hash among its memories and remembers its last answers, and a version is read once to be sent. These were not timed apart.

Steps of 128 files in place of 32 gained nothing: 683 against 651 ms for 20,000 files, with two devices in one process. The command takes twice that, and all its processes use 5.5 s of CPU, so on 8 cores the
floor is 0.7 s however the lock is split.

In three alternating runs the command took 1.26 to 1.35 s, against 1.12 to 1.27 for 0.1.1 and 0.92 to 1.01 for 0.1.0. What was shaved does not pay for the firm rule and the scheduler.

## Idle memory

Of the memory that the importing device had held, 31 MiB was free space in spans that survivors kept in use. The survivors were directories: each has a version of the same size as the millions that die around it.
They now move into slabs whenever the index is saved. With a million files the heap's waste fell to 8 MiB, and two devices held 64 and 67 MiB a minute after the import. The benchmark, which looks after 30 s, found 78.
Since then a run's fences are kept as their footer encodes them, which saves 20 bytes a block, or about 3 MiB. The program's own pages are 24 MiB.

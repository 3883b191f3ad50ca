# One root record, and one machine

## The problem

Fifteen open bugs had one cause: a device guessed at its own past. On the disk it inferred that from eleven side files, each added for one bug. In memory six parts of `replica` each knew some of it,
and each command asked a different few. `sync` asked none about doubts, so it passed over a lost save while `ls` refused. What members had answered was forgotten at each stop.

Now `storage/root` has one record, and `rules/catchup` one machine, whose `Memory` is most of that record.

## What the record names

The plan was LevelDB's manifest: the segments and their durable lengths. It was dropped before it was built.

| Record | For | Against |
|---|---|---|
| Lengths | Sees any lost byte. | It cannot say whether lost bytes were saves or marks, nor whether a member has given them back. So it gives either the false alarm of caught-up-home-fails-export, or the silence of later-save-hides-lost-newest-segment. Each rewrite, reseal and failed fsync must lower a length first. |
| Headers (chosen) | One subtraction finds a cut segment, a lost one and an old `store/`. The same one says when the loss is over, and how many saves are gone. | It misses a lost end that has only marks, which members repeat. |

A record that is a second old misses the saves just before a kill. So each commit writes its tips to the file's first page, with no fsync. A small save (`BenchmarkPut`, three runs each, by turns) took 229, 241 and 290 µs before, and 204, 256 and 294 µs after.

A checkpoint keeps its dots in the frontier, so history under one could go with the index and leave no header missing. The record now names that history too, and a rebuild asks the members for what it misses.
A count would have been smaller, but a rebuild revives what has expired and is not yet rewritten, and that would hide a loss. The set is cut at 4,096 spans, since the record is written whole.
A lone device has nobody to ask, so its `verify` fails once. It does not after a kill, when a rewrite may have run ahead of the record.

Wrong guesses, each caught by a test that was there:

- **"A write in place needs no room."** A test's full disk refuses those too, as btrfs may. Three facts that the next start must not miss now fall back to empty files.
- **"A doubt can move from the index to the record."** The unsure are judged by members' reports, which only the index has. After a kill the doubt was there and the reports were not, so it ended at once.
  The record now says so, and the doubt then waits for every member. In the other direction, a doubt that has ended stays recorded until the index has what ended it.
- **"`sync` should fail once for any lost save."** Replacing `store/` is the manual's own remedy, and the `sync` after it then failed with nothing to name or to do. It now says how many changes are gone, and passes.
  Only damage inside a store fails `verify` and `export`.

## Two checkpoints

A device that had taken on a checkpoint waited for a peer that lacked nothing. Two that had each taken on the other's waited for each other, until every member was on. The flag was too coarse.
A peer now sends the set that it still awaits, and vouches for the rest. What has been vouched for adds up over meetings. Withdrawing the claim during each pull would have had the two ask each other again for ever, so a claim stands while it is still true.

## Answers by turns

An answer is recorded only if that member has nothing left to give, since a kill loses its report. Answers are dropped when the question changes: a new loss, checkpoint or epoch, a rebuilt index, or a restored home.

That was not enough. In a run on real processes a courier went between devices that never met each other, so one that had lost a save could never ask them all, and its `sync` failed for good. The simulator's new scene had
hidden this, by letting such a device meet everyone. Now members carry each other's questions. With the scene made strict:

| Rule | Schedules that never caught up |
|---|---|
| A member answers only if it lacks all that is sought | 5 of 800. One holder of a single version never answered for the rest, and an old report of a member that was never met went on counting. |
| It always answers, and says what it has. The answer corrects its old report. | 0 of 1,200 |

Three things still need all members in reach at once: forgetting a listed envelope, letting damaged history go, and saying that every copy of a synced file is lost. A copy could pass to a member that had already denied it, and the first two cannot be taken back. None holds up a sync of other files.

## A checkpoint showed conflicts

Its versions were shown in steps, and those that it removes went in later steps. Each now goes in the step that shows its successor, found by file or by name. Making readers wait for the whole install would have stopped the mount for as long as the folder is large.

The new scene also found an older fault, in 1 of 1,200 schedules. A checkpoint vouched for a version that had since expired, and what followed it showed ahead of its replacement. Such a bare header is now pending until the checkpoint's versions have come.

## A lone device's marks

"Never passed on" has a counter-example: the first join. Without marks every edited file is pending on the new device, and so is not listed until its content has come. On a small disk that is never.
So marks are withheld when a device *learns* of members, and when it was put back from a backup. One that admits its second member itself has really been alone.

A checkpoint that the device signed alone vouches for its save just as the mark would. A member did not believe it, but its echo of the synced version ended with the original. It now saves that version anew, if it has no later one whole.

A disk that is rolled back whole passes for one that has really been alone. If it invited a new device before it met the old ones, its marks went through that device. The log shows this as soon as the two halves meet:
one device has sponsored two joins, neither after the other. Whoever learns of such a fork withholds its own marks, before any flow of the new epoch. Sending marks with a flag "made alone" was weighed. Every device would have had to store and forward a second set for good.
Only a join made alone counts, since withholding a true mark of a file that has lost every copy leaves members with different folders.

A deletion needs no mark, and a lone device's saves settle at once, so its deletion followed only the last change of the same run. It now follows the last 512, across restarts.
Following them all would have each start of a lone device read its whole folder.

## Wraps on a full disk

The plan was to leave wraps out of a record's checksum. That needs a new kind of record, does nothing for old segments, and hides a flipped bit in a wrap from `verify`.
A CRC is linear, so a wrap can be zeroed but for four bytes that keep the sum. Doing so within each sector keeps the record sound at a power cut. At most 64 bits of a wrap's 480 are left, so 192 bits of the key stay unknown.
The table still names the device, so the rewrite stays due.

## btrfs

On a btrfs that another program had filled no deletion fitted, and while it kept the disk full some wraps stayed. btrfs frees an extent only when all of it is cut off, and needs room to overwrite. Three things rested on the opposite.

| What | Fault | Fix |
|---|---|---|
| The reserve | It was one extent, so cutting it freed nothing. | It is allocated 8 KiB at a time. |
| Emptying a pack from its end | Each cut frees nothing until a whole extent has moved. With small extents in the reserve alone, a hundred deletions fitted and freed no pack. | The reserve also holds one pack, at most 64 MiB. |
| The membership log | Freed room comes at the next commit, and a program that is waiting for it gets it first. In 1 run of 6 that took the whole reserve, and the device stopped at a second eviction. | Twelve spare files are allocated ahead. One is written in place and renamed, so its room is never free. |
| Blanking wraps, and the root record | A write in place needed room. | Segments and the record are made with the no-copy flag. |

The flag turns off btrfs's own checksums, and so its repair from a mirror. Segments have their own sums and can be written again from the index, but packs cannot, so the flag is not set on the whole store.
Before, the first `rm` failed, and the wraps were there after two minutes. `test/e2e/btrfs_test.go` has both.

## A full disk listed the old folder

Members could be asked about one name. Format 4 lets them be asked for a directory's digest. One of over 512 entries is refused, to bound the hold of the lock.

Refusing outright was a step back from 0.2.1. With one new name at the top, `ls` showed nothing, and `rm -r` of 700 files deleted none, just when the user needed room.
Now the mount and `ls` give the entries that are here, and fail after the last. The mount gives the kernel only the names, so that each is still looked up, and a changed one refused. `get` still refuses, since its stream ends at the first error.

## A failed fsync passed for damage

The store cut the file back, and only its caller stopped the device, later. The failure is now noted before the cut, and every read checks it.

## A second reader's tests

All on real processes.

| Tried | Result |
|---|---|
| Three files that lost every copy in a run of pairwise meetings | No fault was found. Their author's packs were erased, and their other holder was evicted in spite of a warning that named them. Its one meeting in between was cut a quarter of a second after the logs agreed, with one of the three partly fetched. Staged again and not cut, the fetch took 22 ms. |
| A lost synced file whose holder is away | `sync` timed out with "saved on this device". It now names the files, and the members that it has yet to ask. |
| A cache as the only courier, and an eviction while a question is carried | The device caught up, and never gave the old file. After a kill, `sync` tells of a lost save a second time. |
| An upgrade from formats 1 to 3, killed after each fsync, rename and unlink | No file was wrong in 151 runs. Killed while it removes a store of format 1, a home fails `export` until it has run again, though every file is written. |
| A kill during an eviction, on a disk that another program keeps full | Every file was whole on tmpfs and btrfs. |

The first of those failed its run, and a later run failed likewise with its record kept. The fault is the checker's: it spares a disk only for writes that were acknowledged as synced, but at the end wants every listed file to be readable.
Two writes were acknowledged as saved, and reached a second member. Their author had just been emptied, so its `sync` timed out, and they never counted as synced. The checker then erased the holder's packs, and evicted the author.
The files stayed listed, and with all members in reach `sync` said that every copy was lost, which is right. A sound checker would also spare whatever it has seen on two disks.

Two simulated schedules failed by a fault of the check, which has been left as it is:

- 8200040405 at 299dbda8 wants a version to show that follows a bare header. It counts bytes that their author held before it joined again. The file came back as a new version.
- 8200151036 at 8563efcb wants back a file that another device deleted between this one's two returns. It allows only for the device's own deletions.

A third, 8200191355 at 165a39e0, takes the write to a linked name for the edit of the renamed file, which its author had deleted. No bytes were lost.
In 8200270671 at 10c77092 a directory came as a bare header, since an evicted device had deleted it, and that deletion never came. The check accepts this only if the author itself deleted it.

## What is left

- Carried answers are not signed. From the code, an altered member can answer for all, and so end the doubts of a device that has lost a disk. That may then deny a synced file until it meets a holder.
- On btrfs, a segment that an earlier release wrote is still copied on write until its next rewrite, and so is one that a snapshot shares.

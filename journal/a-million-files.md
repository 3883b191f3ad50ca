# A million files

`lockbox-lab bench million` follows one folder from its import to its removal. The index on disk had made starting and resting cheap by design.
The row found what still grew.

## A join was quadratic

An import starts a chain every 1,024 files. After every frame and timer a new device trimmed, for each peer, the list of chains that it
lacked, with two binary searches a chain. At 500,000 files that was 8 s of the newcomer's 50 s of CPU, all under the lock, and it grew
with the square. Sets now skip ahead from where they last were, and compare ids as numbers. The cost is still one step a chain for each
frame, but at 300,000 files it no longer shows in the profile.

A new device also pulled the listing first and then fetched each content by itself. Contents of up to 1 KiB now come with the listing. A join of a million then cost
131 s of CPU in all, where 300,000 had cost 52 s.

Whether ordinary saves pay for large sets is not settled. At 200,000 and 300,000 files their CPU was the same in an empty folder and a full one. At a million it rose from
3.9 to 5.5 ms, and to 6.7 after `rm -r`, though the release's rose too, from 5.3 to 6.5. That was not profiled. `status` goes through the chains, and takes 1.8 ms.

## Memory had no back-pressure

`rm -r` of 500,000 files peaked at 316 MiB. A merge of the index's largest runs takes seconds, and nothing stopped new rows piling up meanwhile.
Bulk work now waits once 32 MiB are unsaved and a write is under way. Besides that, the plan listed every deleted version for a caller that never read the
list, and thinning history kept a map entry for every name, though only names with over ten versions can lose one.

With all of this, `rm -r` of a whole million peaked at 287 and 324 MiB, still over the goal of 256.

The collector's rule of doubling suits neither end. A heap of 15 MiB is collected dozens of times a second during an import, and one of 130 MiB reaches 260.
The heap may now grow by 48 MiB, or by 40% if that is more.

Idle memory was 77 MiB with a live heap of 13. Memory went back to the system once, after two quiet seconds, but the caches are dropped after five and fifteen. There is now a second trim.
Of the 32 MiB that a device then holds with 20,000 files, 20 are pages of the program itself. With a million, the hungriest held 97 MiB after 30 s.
Sampling it showed that the trims had run. Of the 83 MiB that the importing device held on five cores, 22 were the program, 21 were live, 9 were the runtime's own, and 31 were
free space in spans that a few survivors kept in use. What is live is the runs' filters (6 MiB) and fences (5), and 10,000 directories (8). A device that had only received the files
held 58. The fences now share one string for each run. The directories' objects would have to move too, and Go's collector moves nothing.

Bulk work now waits at 20 MiB of unsaved rows, which took the peak of `rm -r` to 241 MiB.

A `put` still keeps two notes in memory for each file, for [putting it back](putting-back.md), so its peak grows with the tree.

## Long plans

Timing every command on a million files found none whose cost grows with the folder when it touches one file. The worst gap was not a wait of its own: `rm -r` planned the whole
tree in one hold of the lock, and no save or eviction could pass meanwhile. The plan now pauses every 512 names. That is safe because a strike names the versions that it
saw, and the strikes were already written in steps.

`restore` of a tree and `restore --device` still plan in one hold, which for a million files is some 20 and 30 s. They cannot simply pause, since the history that they have chosen could expire meanwhile. They [became jobs](bounded-holds.md) later.

With 5 ms added to each fsync, a start took 8.5 s where it otherwise took 0.5. It syncs every segment, in case a killed run or a restored backup has left one in the page cache, and did so one after another.
Trusting the mark of a clean stop would have missed the backup. It now syncs sixteen side by side, and takes 1.3 s.

The longest wait left is a new device's, once the tree has been removed and restored: on two cores it took 207 and 281 s at 71ac591, and 380 and 332 s at e0b7821, on a busy machine. That was not profiled.

## Five years

Every run starts a chain, and no chain is ever forgotten, so the frontier grows for good: by 16 chains a day with eight devices that restart daily and write both prompt and ordered saves. I took that for
the reason why `BenchmarkYears` was slow. At 120 days it was a tenth. Most was the hourly upkeep, whose scans opened a small run afresh for every block, allocated every key, and read a block of every run to
find one version. Those are mended, and sets that are nearly equal are now compared a stretch at a time.

A day of all eight devices took 1.0 s at first and 1.5 s in the fifth year, with 29,201 chains. Their tips are in the index and twice in the file of checkpoints, and metadata rose by about a megabyte a year. It met the goal throughout, but at that
rate would pass it in about the seventh year. Forgetting a chain needs a checkpoint that can close one for good, which the format lacks.

## Migrating

A profile of 200,000 files had nothing cheap. Two thirds of the CPU is one goroutine that writes each file as an import would, and saves the index between batches. The memory is format 1's index, which is read
whole because it is in no order.

## Rewrapping

Each segment of 1 MiB is read, parsed, wrapped, written, synced and renamed, and its directory synced. Parsing and wrapping take about 2.6 µs an
envelope, and there are some 730 segments, each with two fsyncs. Rewriting several at once would need more of the reserve on a full disk, so only the
reading of the next overlaps with the rest. A million took 5.7 s, against the goal of 4.

## Disk

The goal is 700 bytes a file with three members. By the formats, it goes on:

| | Bytes |
|---|---|
| Envelope: sealed name and content reference 220, signature and its path 192, wraps 180, header 116, framing 20 | about 730 |
| Indexes | about 260 |
| A chunk's id, framing, tag and padding | 89 |
| The record of the local copy, on the device that ran `put` | 80 |
| The reserve | 228 before, and now about 38 |

The reserve was a quarter of the segments, to delete every file one by one. It now allows that for some 40,000 files, and for the rest enough to delete them by the directory.

The envelope alone is over the goal. Storing sixteen that were signed together as one record would let them share the signature and author, and leave out the
path and the hashes that can be computed again: about 400 each. One flipped bit would then cost sixteen versions, and the total would still be about 870. It was not built.

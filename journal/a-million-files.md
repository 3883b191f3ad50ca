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
Whether the second trim had run by then was not checked.

A `put` still keeps two notes in memory for each file, for [putting it back](putting-back.md), so its peak grows with the tree.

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

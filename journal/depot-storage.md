# How a depot stores things

A hub must take 5,000 small deposits a second at one fsync's wait each, hold tens of terabytes with a small index in memory,
and erase one device's slips from a disk that has no room.

## The layout

The options on the right were rejected on paper, and not built.

| Choice | Instead of | Because |
|---|---|---|
| Packs grow in the home, and move to the bucket when sealed. | One object for each commit | That is hundreds of small objects a second, each a PUT of 6 to 10 ms. Now no deposit waits for a bucket, even a frozen one. |
| One journal for all circles, moved each minute to a file for each | A file for each circle alone; one sorted table | The first is a sync for each deposit. In the second, each merge leaves another copy of every slip. |
| Books are read when used, and 512 MiB of them stay. | An index in memory | 30 TB is 500 million chunks, or 70 GB at our 140 bytes each. |
| Slips are cells outside the block's checksum, and are blanked in place. | Rewriting the file; a key for each device that is then deleted | A rewrite needs room. With a key, a search of the disk for a slip's bytes would pass whether or not anything had been erased. |
| Urgent bytes and the journal are synced side by side, and the journal has a CRC of those bytes. | Pack first, then journal | One wait and not two. Only the last commit can be torn, so only its claim is checked. |
| Bulk chunks enter the book only once they are durable. | One pack for both lanes | No commit then has another circle's gigabytes in it. |
| Packs have no table of contents. An hourly round through the books empties those under half used. | A list of circles in each pack | Retention needs the round anyway, and it leaves a drawer's parcels side by side. |

The test of power cuts was checked by taking out one safeguard at a time. Of its four seeds, two failed without the claim, four without the bulk sync,
four without the sync of a book's file, and both that have a store failed without the store's.

## Speed

`go test ./test/e2e/hubs -run XXX -bench Depot -benchtime 1x` runs three hub processes on four cores each. All deposits go to one, which passes them on. Everything is read back.
The machine had 32 cores, one shared disk, and **a load of 60 to 270 from other work**. So trust CPU time, and take the waits as upper bounds.

50,000 deposits of 4 KiB in 10 s, from 1,000 circles of four or five members, a few far busier than the rest. One run each, two for the first:

| Change | The hub's CPU, s |
|---|---|
| First version (20.8 with no keeper to pass to) | 47.8, 47.0 |
| Stored bytes are checked by CRC. Each parcel's signature was being verified again for each keeper. | 36.7 |
| No goroutine for a read in the home, and one write for all frames that are due | 33.5 |
| A tiny parcel's chunks go to a keeper unasked | 32.9 |
| Reads use the writer's descriptor, and buffers come from `pool.Pool` | 32.3 |
| Buffers are taken only after the commit, from a `sync.Pool`: 1.9 GB allocated, from 2.9 | 29.6 |

The fifth row was a wrong guess. Hundreds of talks held a buffer while they waited for the disk, and each collection emptied the pool.
The benchmark itself was wrong too: each circle waited for one answer before its next deposit, so the busiest one set the total. It now keeps to its schedule.
With that, and commits only on demand (below), alternately:

| | CPU, s | Deposits a second | p50, ms | p99, ms | Peak MiB | Load |
|---|---|---|---|---|---|---|
| First | 34.5, 41.2, 33.6 | 4,284, 2,236, 2,490 | 511, 3,209, 2,011 | 1,929, 15,764, 10,640 | 399 | 116, 177, 196 |
| Last | 24.6, 19.0, 19.4 | 4,927, 4,377, 4,371 | 54, 768, 733 | 498, 4,133, 3,372 | 367 | 101, 189, 173 |
| Last, again later | 24.4, 21.2, 19.8 | 4,942, 4,468, 3,686 | 76, 467, 1,849 | 734, 3,024, 8,136 | 378 | 118, 150, 140 |

So 5,000 a second costs 1.9 to 2.5 of the four cores. But no run with three keepers quite kept up, and none was made on a quiet machine. With no keeper to pass to, one did, at a p50 of 7 ms.

A test on a fake clock found that a deposit cost two fsyncs: its chunk started a commit, and the parcel behind it waited for the next.
A commit now starts only when somebody waits for it. With a trip of 44 ms and an fsync of 30, that took 104 ms to 74. On a busy hub a deposit still waits for the commit under way.

## Bulk

One circle sends 2 GB over one connection. The hub takes 2.9 to 3.2 Gbit for each second of CPU, and gives 5.0 to 5.7, in under 130 MiB. Giving was 2.6 before buffers were reused.
Meanwhile another circle saves and an admin evicts. Three runs each, in ms:

| The disk is told to write | Save p50 | Save p99 | Eviction p50 | Eviction p99 |
|---|---|---|---|---|
| (idle) | 3.0, 1.8, 2.0 | 296, 10, 18 | 16, 10, 10 | 615, 26, 35 |
| Only by the sync | 6.2, 3.8, 4.4 | 51, 70, 36 | 25, 16, 18 | 195, 99, 56 |
| At each MiB, as chosen | 4.7, 2.8, 3.8 | 25, 19, 24 | 18, 14, 16 | 52, 40, 44 |
| At each 256 KiB | 3.4, 3.2, 3.5 | 23, 19, 18 | 17, 14, 16 | 44, 40, 41 |

**The goal was no slower than idle, and it is missed** by 1 to 2 ms for a save and 3 to 6 for an eviction. At 1 Gbit/s the gap was about the same.
The guess is that any sync waits for the disk to flush the bulk's writes, and here all three hubs share one disk.
Not tried: a journal that is written over zeros so that its sync changes no metadata, and a second disk for the bulk lane.

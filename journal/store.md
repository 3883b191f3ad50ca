# The store

## The problem

A save waits for one fsync on a peer, so the store decides the floor. It also has to lose every byte of an old wrap after an eviction without touching a file's body, work on a full disk, and cost next to nothing when hundreds share a process.

## Options

**A database** (SQLite or bbolt) keeps overwritten bytes in free pages, which is exactly what an eviction must not leave. It was not built.

**One file for everything** needs a single fsync, but rewrapping would rewrite bodies or patch 20,000 scattered pages.

**Two append-only series**, packs for chunks and small segments for envelopes, needs two fsyncs.

**A write-ahead file** in front of those two, zeroed beforehand so that no metadata changes, needs one fsync and writes small saves twice.

I measured the fsync patterns before choosing: 600 writes of 4.7 kB, 1 ms apart, on ext4 without a journal on a virtual disk.

| Pattern | p50 | p99 | p99 beside a bulk writer |
|---|---|---|---|
| One file, appended | 0.46 ms | 1.1 ms | 4.8 ms |
| Two files, one after the other | 0.79 ms | 1.4 ms | 10.4 ms |
| Two files, side by side | 0.66 ms | 1.0 ms | 7.1 ms |
| One file, overwritten in place | 0.27 ms | 1.3 ms | 4.9 ms |

The write-ahead file would gain 0.4 ms, which is 2% of a save at a 20 ms round trip. It would also be a second place where old wraps lie, and a second recovery path. I chose two series synced side by side. I had expected the second file to double the cost, and it adds 43%.

The same probe showed something that I had not looked for. A bulk writer that leaves its pages to one fsync per 64 MiB reached 229 MB/s, and one that starts write-back every megabyte reached 1,318 MB/s. Bulk packs now start write-back every 2 MiB.

## Two lanes

An fsync flushes the whole file, so a small save in the same pack as a 4 GiB transfer would wait for the transfer. Each lane has its own packs and its own commit.

## Telling a crash from damage

With the two files synced in parallel, a crash can leave an envelope without its chunks. That looks the same as a lost pack, but the right answers are opposite: after a crash the previous version must show, and after damage showing it would be a wrong answer. Ordering the fsyncs would settle it at the price of the 0.79 ms row. Instead a **mark** is appended after each commit, and rides along with the next. A mark repeats the version's place, so even a destroyed envelope still says which older version must not be served.

## Reclaiming space

Reference counts would cost a write or a walk on each save, and must be right across crashes. Mark and sweep keeps no state. Asking whether a chunk is present also marks it, which closes the race with a transfer that counts on a chunk just as it becomes garbage. A collection runs when forgotten content passes an eighth of the store, or when as much has been written as was kept last time, so its cost stays in step with the writes.

## What was wrong at first

- **One bulk pack.** Four 1 GiB files took 15 to 23 s on a busy machine, with 54 to 69% of each device's CPU time in `pwrite` on one thread. The kernel lets one thread at a time extend a file. There are now up to four bulk packs, and a lone writer keeps to the first.
- **One write for each chunk.** That was 0.37 s of a 20,000-file import. Chunks are now written in batches of 512 KiB, and the import went from about 0.6 s to 0.36 s.
- **A full disk stayed full.** The collection that a failed write set off ran while that write still held its chunks, and nothing ran after it let go. And a half-fetched file stayed a root after its deletion. The test on a 64 MB file system found both.
- **Packs were trusted after a kill.** This one was caught on paper: a killed process leaves unsynced data in the page cache, and the next run would vouch for it. Opening the store now syncs what it finds.

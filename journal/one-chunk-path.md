# One path for chunks

`replica` had five writers of chunks and four walks over them, each with limits and buffers of its own. The depot's were the newest and the slowest, and four pieces of work were about to edit them all.
They are now `storage/chunks`, which cannot import `replica`.

| Part | Replaced |
|---|---|
| `Stock.List`, with a `Limit` | The walks for a push, for a frame, for a small change of a large file, and for a parcel |
| `Stock.Read`, `Stock.Append` | The reads for a peer's frame and for a depot's |
| `Writer`, `Batch`, `Stream` | A lease's three ways to put |
| `Stock.Take` | The writes of what a peer or a depot has sent |

The move (4b5c9a31) changed none of the simulator's digests, for 1,000 seeds and their 300 scenes. Two things differ for contents that no honest author makes: a leaf counts for at most a chunk's size in every walk,
and a file of under 1 MiB goes along with at most 1,025 chunks. The peer asks for the rest.

## The result

`lockbox-lab bench --cores 8 small mixed large`, in turn on a quiet machine. The first run of 0.3.1 was the first on that machine, and such a run was slow in all three series.

| Seconds | 0.3.1 | a65aada9 | A bare copy | Syncthing 2.0.15 |
|---|---|---|---|---|
| 20,000 small files | 1.81, 1.67, 1.67 | **1.14, 1.02, 0.90** | 1.2 to 1.5 | not run |
| 1.9 GB of mixed files | 5.24, 3.54, 3.28 | 3.88, 3.34, 3.23 | 2.8 to 3.0 | not run |
| Four files of 1 GiB | 8.85, 4.44, 5.04 | 5.39, 4.27, 4.62 | 2.2 to 2.4 | 6.91, 6.74, 6.81 |

Small files have won back most of their loss. **The other two rows have not moved beyond their noise,** and large files are at 1.3 to 1.6 times Syncthing's speed, where the goal is 2.5.

## Where the time goes

Seconds of CPU for four files of 1 GiB, from profiles of another series, without its first run. `put`'s are scaled from a busy machine. The roofline adds up the stages as each was timed alone, for a GiB: cutting 0.22, BLAKE3 0.26, AES-GCM 0.33, CRC 0.065, a write to tmpfs 0.81 and a read 0.46.

| Stage | Goroutines | 0.3.1 | With batches, and no move | Roofline |
|---|---|---|---|---|
| `put` reads the file, and writes to the API's socket | one for each file | about 3.5 | the same code | 1.8, to read it |
| The device reads that, and cuts | one for each file | 2.0 to 2.2 | 1.8 to 2.3 | 0.9 |
| Two hashes, sealing, and the pack's write | many | 9.3 to 9.7 | 8.8 to 9.1 | 6.9 |
| Reading back into a frame | **one** | 1.9 to 2.2 | 1.7 to 1.9 | 0, if it were still in memory |
| TLS out | **one** | 2.5 to 2.9 | 2.3 to 2.6 | 1.3 |
| The socket's write | **one** | 1.6 to 1.9 | 1.6 to 1.9 | 2.1 with its read |
| The socket's read, and TLS in | **one** | 3.3 to 3.7 | 2.9 to 3.2 | 1.3 |
| The peer's hash and write | four | 5.2 to 5.6 | 5.6 to 6.3 | 4.6 |
| All processes, with the rest | | 30.8, 33.7 | 30.2 to 32.1 | 18.9 |

A program that only joins such stages over eight TCP streams took 2.24 s and 15 s of CPU, on another machine.

The run has two phases. For 3 s the files are sealed, all eight cores are busy, and the link moves about half of the bytes. Then the link alone moves the rest at 1 GiB/s, with its receiver busy for three quarters of the time.
So there are two walls. The goal is 2.7 s, and **30 s of CPU on eight cores is 3.8 s, while one TLS stream needs 3 s for its receiver.** Both must fall, and the chunk path has little of either:

| Not built | Would save | Why not |
|---|---|---|
| `put` passes a descriptor, or uses `sendfile` | 2.8 s of CPU; a prototype gained 6% in time | The check for a file that changes while it is read would have to move into the device. |
| Send from the buffer that was written | 1.8 s | The writer must then wait for the link. On any real link that delays "saved" for nothing. |
| Several TLS streams | The second wall | A new link version, which helps only beyond 8 Gbit/s. |
| Sealing into the record, and `pwritev` from the frame | 0.5 s: the copies are within the cache | It is below the noise, and changes `disk.File`. |

Mixed files take 1.1 to 1.4 times a bare copy's time on this disk, and their 19 to 22 s of CPU are 2.4 to 2.8 s on eight cores. The goal of 7 times Syncthing's speed, from about 5, means about 2.5 s, which is less than the copy takes.

## What each change gained

| Change | Counted | Timed |
|---|---|---|
| A long file's leaves share their writes (2db6b0db) | 16.9 writes a MiB, now 2.7 | Sealing and writing 4 GiB: 9.3 to 9.7 s of CPU, now 8.8 to 9.1. No gain in time beyond the noise. |
| A chunk is read into its place (af5cf34b) | One copy fewer | Filling frames with 4 GiB: 1.9 to 2.2 s of CPU, now 1.7 to 1.9. No gain in time beyond the noise. |
| Depositing in runs (bb2dd49c) | 93 writes and 1.55 MB allocated a MiB, now 25 and 0.13 | CPU for 512 MiB: 2.50, 2.71, 2.55 s, now 2.37, 2.51, 2.32. The wait is the same. |
| Collecting in runs (the same commit) | 19 writes a MiB, now 6 | 1.91, 2.08, 1.73 s, now 1.53, 1.56, 1.34, with the start. The CPU is the same. |
| `put` takes no hold of the lock for a new file (04e980d6), and resolves only links (13cbcea2) | Two holds fewer for each file | `small`: 1.83, 2.05, 1.83 s, now 1.05, 1.14, 1.17. The prototypes, timed apart, gave all of that to the first, and 6% of the CPU to the second. |
| The mount reads less of `/proc` (b2a730b2) | | The device's CPU for a file of `cp -r`: 940, 843, 917 µs, now 817, 703, 750 |
| An open starts no goroutine (ec84bd72) | | The same for `grep -r`: 160, 143, 139 µs, now 120, 93, 100 |

The depot's and the mount's times are from a busy machine, in pairs. There the package's own benchmarks could not tell the old ways from the new. The depot's first count includes storing the file, which was then 17 of the 25 writes.

**The depot has no new frame.** The plan was one with many chunks. But 64 of the 93 writes were TLS records, each a system call, and the allocations were one buffer for each chunk. So a chunk is read where its frame will be,
frames that are ready share a write, and hubs of 0.3.1 serve the same frames as before. A write grows only while the last took under 4 ms, so on a slow link a small parcel still passes between two chunks.
Collecting has one goroutine to read and one to store, and runs form by themselves when storing is the slower.

**A file of up to 1 MiB is not batched,** since each of its chunks leaves for a peer as soon as it is written.

The prototype for `put` read the histories of a whole batch in one hold. A hundred files with long histories would have made that a long one, so each path that is taken has its own.

## What failed

**Sharing the sealing goroutines** (b737ad26, removed by 8351443a). Four writers kept 32 batches in flight, and the guess was that they starved the link in the first phase. With six between them, the row took 4.99, 5.29 and 4.97 s,
against 5.31, 5.02 and 4.90 without. The kernel shares the cores among three processes, whatever Go's queue holds.

**Batches were expected to matter.** A write's cost is in its pages, and hardly in its call.

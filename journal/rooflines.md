# The device's rooflines

Format 2 was slower than the release at three things on loopback: mixed files, one idle save, and the CPU of an import. It also missed the
goals against Syncthing. This page has what was tried, and what stops each. [The one lock](one-lock.md) came before it.

Waits are from an idle 32-core machine, with one build whose constants could be set from outside, three runs of each setting. Profiles are from five cores
of a busy one, where everything costs about half as much again.

## Mixed files

**The roofline is the disk.** Both devices write 1.9 GB to one disk that takes about 1.3 GB/s, which is 2.9 s. The release was there, at 2.7 to 3.0 s.

| Setting | Seconds |
|---|---|
| As it was | 3.33, 3.17, 3.45 |
| Bulk writes do not wait for the commit of an import's directories (b32f422) | 3.54, 3.32, 3.44 |
| With that, write-back in steps of 1 MiB in place of 256 KiB | 3.41, 3.10, 3.65 |
| With that, eight streams of large files in place of four | 3.25, 3.37, 3.35 |
| With that, frames of 1 MB, eight staged at once, and a wider window | 3.08, 3.11, 3.12 |
| On another machine: only the eight staged | 4.16, 3.21, 3.56 |
| Only the wider window | 3.93, 3.63, 3.58 |
| Only the frames | 3.43, 3.04, 3.44 |
| On a third: a large file's chunks queued eight to a hold of the lock | 3.51, 3.50, 3.32, 3.26, 3.35, 3.43 |
| With that, frames of 768 KiB | 3.21, 3.10, 3.15, 3.08, 3.24, 3.12 |

I was sure of the second row, since every hundredth file makes a directory, whose commit is urgent and stops all bulk writes. It changed nothing, and was taken out.

Only the size of a frame mattered. The likely cause is that the sender takes the lock twice for each frame, behind an import that now holds it longer than the release did.
A frame is now 704 KiB when the one before left under 2 ms ago, which no link under 1.5 Gbit/s keeps up. At 1 MB a requested chunk might not fit, and the peer would take
its absence for a loss.

## Small files

Thirty times Syncthing is 17 to 26 µs a file, as Syncthing's own time varies. Three stages are serial, and each must get under that:

| Stage | µs a file, on the busy machine |
|---|---|
| `put` writes the tar stream | 16 |
| The device parses it and consults its notes of local copies | 24 |
| Under the lock: plan 8, seal 4, sign 3, wrap and append 3, index 13, queue 2 | 33 |

Holds of 64 and 128 files, frames of 128 versions, a wider window and no write-back all left it between 0.81 and 1.08 s, where it had been 0.86 to 0.92. So the lock
is busy, and not idle between turns. Nothing under it costs more than a quarter, which is the lookups in the index: some twelve a file, of which the first in each map misses the cache.

One lookup of each name was dropped. The index's new rows now stay in the order that they came, in a map that is sized ahead, and a kind of row that is absent is not looked for.
That took 3% off an import's CPU. The goal needs both a new plan for whole directories and a leaner stream than `archive/tar`'s, and neither was built.

The same profile explains the CPU of a large import. Beyond what the release does, each device sorts, compresses, seals and merges its index, which is 6% of the sender and 13% of the receiver. It looks
rows up and puts them, 12% and 18%, and the sender reads each envelope back. 200,000 files took 26 s of CPU on two devices, where the release took 17. That is what
the index on disk costs, and it buys a tenth of the memory.

## Large files

Frames of 1 MB, eight staged at once and a wider window gave 4.60 to 5.01 s in nine runs, against 4.84 and 4.87 as it was. So the limit is still [the one goroutine that decrypts](large-files.md#the-limit).

## One save

With the homes in tmpfs, so that no fsync costs anything, a cold save still took 2.1 ms on the busy machine. These are medians of 170 traced saves, in µs:

| Step | Before | After | Release |
|---|---|---|---|
| The request is parsed and read, and its chunk sealed | 363 | 337, 365 | 334, 336 |
| Planned, signed and appended | 159 | 169, 179 | 148, 144 |
| Indexed, read back, wrapped and framed | 232 | 216, 234 | 179, 175 |
| To the peer, whose thread wakes | 133 | 125, 138 | 144, 140 |
| The peer hashes and writes the chunk | 109 | 104, 111 | 105, 100 |
| Checks the signature, and appends | 182 | 171, 191 | 178, 176 |
| Indexes, and wakes its commit | 179 | 147, 173 | 141, 132 |
| Answers, and the author wakes | 158 | 136, 143 | 156, 150 |
| The reply | 180 | 169, 198 | 176, 175 |

A save makes six writes to files, four fsyncs and two reads of files. It wakes a sleeping thread at least six times, and on this virtual machine each costs the waker 20 to 30 µs and the
woken one as much again. The floor does all its work on two threads that stay warm, with no cipher, HTTP or index. The goal leaves 450 µs beyond the floor, and this table is over three times that. No one step is over a fifth.

A timer that each save set and cancelled woke a thread, and new goroutines' stacks doubled several times, which was 140 µs of CPU. Both are gone, and the gain is within the noise.
What is left of the gap to the release is the index, and reading the envelope back. Syncing the pack while the signature is checked would save about 0.1 ms, but needs a second commit under way at once. It was not built.

## A save beside bulk work

Running the same rows in tmpfs splits the wait between the lock and the disk. These are p99 in ms:

| During | On disk | In tmpfs |
|---|---|---|
| An import | 10.9, 10.4, 12.8 | 7.8, 8.6, 11.3 |
| The same, with 16 versions to a hold on both devices | 9.1, 9.7, 10.4 | |
| And 40 ms between bulk commits in place of 8 | 8.2, 9.4, 7.9 | |
| An eviction | 17.9, 13.0, 15.0 | 6.9, 8.7, 5.9 |
| A transfer | 13.3, 14.6, 12.2 | |
| The same, with 40 ms between bulk commits, and eight frames staged | 13.5, 14.2, 13.1 | |

So during an import it is mostly the lock. Short holds made an import alone 11% slower, which is a real trade, but one that need not be made: a device now takes short steps only
for a second after it has made or received a save.

During an eviction half is the disk. A device that hears of one writes its log twice, with four fsyncs in turn, and sends nothing until both ends have it. The row has under a hundred saves, so its
p99 is the save that met that stall. Shortening it would mean sending before the eviction is on disk. During a transfer, two devices fill one disk's queue.

## On a crowded host

One series of the comparison, at e0b7821, met a host whose other tenants kept the virtual machine's processors waiting for 4 to 295 s in each run, against under 1 s in the published one.
The release's first run was cut short. In seconds:

| | Lockbox | Release | Baseline | Syncthing |
|---|---|---|---|---|
| Small files | 1.53, 1.35, 1.14 | 0.80, 1.06 | 2.88, 1.25, 1.31 | 20.4, 21.1, 21.5 |
| Mixed files | 6.25, 5.05, 5.61 | 4.30, 4.14 | 22.4, 8.19, 4.40 | 22.8, 21.3, 15.7 |

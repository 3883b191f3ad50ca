# Chunks

## The problem

Three goals pull on how a file is cut. One changed byte in 256 MiB may send 150 kB. Large files must
move at disk speed on little CPU. And two devices that write the same bytes must get no conflict
copy, although nothing stored may derive from content alone.

## A tree, cut by content at every level

256 MiB is about 4,300 chunks, and a reference takes 84 bytes. A flat list would be 360 kB, over the
budget by itself. So lists are chunks too. They are cut where an entry's sum says, since a fixed
fan-out would shift every later list when a chunk is inserted.

The same rule makes the tree's shape a function of the bytes, so the root's keyed sum answers "same
file?" in 16 bytes. The price is paid in the editor, which must arrive at exactly the tree that a
fresh write would. It cuts again from the chunk before each change until its cuts meet the old ones,
and takes over whole subtrees between. Holes follow the same rule: a long run of zeros is a hole
whether it was written or skipped, or `cp` and `cp --sparse` would conflict.

## Measurements

One core of an AMD EPYC with AVX-512, in GB/s, from a scratch benchmark:

| | 4 KiB | 64 KiB | 100,000 bytes |
|---|---|---|---|
| SHA-256 | 1.7 | 1.7 | 1.7 |
| `zeebo/blake3` | 1.8 | 4.2 | 4.1 |
| `lukechampine.com/blake3`, `Sum256` | 2.2 | 6.9 | 5.6, and allocates |
| GMAC | 5.8 | 5.9 | 5.8 |
| AES-256-GCM with a fresh key | 2.3 | 3.3 | 3.3 |
| gear hash over every byte | 1.4 | 1.4 | 1.4 |

Each byte is hashed twice, for its sum and for its chunk's id, so SHA-256 would cost four times the
encryption. We use the faster BLAKE3, and walk its tree ourselves over the library's vector routines,
which avoids the allocation. It has no vector code for Arm, where SHA-256 would probably win; that
was not measured. GMAC would make small files' sums a microsecond faster, but anyone who has its key
can make collisions, and an evicted device keeps the chunk secret.

Cutting is the only serial step. `go-cdc-chunkers`' keyed FastCDC reached 2.0 GB/s with a 48 KiB
minimum, below what we want from the whole pipeline, and keeps its keyed tables in a process-wide
cache. Our cutter is 50 lines. It skips the first 48 KiB of a chunk that averages 62 KiB, so it reads
under a quarter of the bytes.

`go test -bench . ./internal/content`, into a store that discards and from one in memory:

| | Write | Read |
|---|---|---|
| 4 KiB | 7.3 µs, 1.8 kB of garbage | 5.1 µs |
| 64 KiB | 1.5 GB/s | 1.9 GB/s |
| 256 MiB, 8 cores | 3.3 GB/s | 6.9 GB/s |

One byte changed at random in 256 MiB stores 73 kB at the median and 101 kB at p99. In 0.2% of edits
it is over 140 kB: the byte made or destroyed a cut, and the high minimum means that the cuts take a
few chunks to meet again. Smaller chunks would trim that tail, for more index entries and more
rolling hash on every file.

[Splices](small-edits.md) later cut these figures to a few kilobytes.

## Reused chunks are read back

Trusting an old chunk's sum would be faster. But the sum is its author's claim. A thief could write
rubbish with the true file's sums, and the owner, saving a good copy over it, would get the rubbish
back. A chunk that has rotted on disk would be inherited in the same way. So a candidate is opened
and compared, which costs about what sealing it again would. `TestBadBaseIsNotReused` holds this.

## Files larger than memory

The editor keeps 4 MiB of changed pages. Beyond that, long runs are folded into the tree in the
background, so a sequential writer's bytes are stored once. Folding scattered 4 KiB writes would store
a 62 KiB chunk for each, so those are sealed as they are, four to a chunk, and folded at the commit.
Both go to the ordinary store, so there is no spill file to protect or clean up.

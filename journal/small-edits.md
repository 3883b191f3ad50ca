# Small edits, compression and padding

## The problem

On running devices of the first release, a 100-byte append sent 36 to 42 kB, and a 4 KiB patch 39 to 73 kB beyond
itself: the whole leaf, and a whole list on each level above it. The goal was 8 kB, an envelope of 800 bytes included.
Nothing was compressed, and a chunk's length gave away its file's exact size.

One thing could not change. The view, the mount and `put` take equal root sums to mean equal bytes, also between old
versions and new ones, and [the sums follow the cuts](chunks.md). So the tree's shape is fixed, and only the way that a
node is *stored* was free.

## Splices

A changed node is stored as pieces of older chunks, and one new chunk for what is fresh. Its sum is still that of its
bytes. Lists needed this as much as leaves: the list above a given leaf is 5 kB on average and up to 10.7 kB, and a file of
25 GB has four of them in a row. One routine plans both, in bytes or in entries.

The writer finds the pieces by comparing with the old bytes, not from a record of the edit. So the editor and a
whole-file save share the code, insertions work, and a damaged or forged base is never inherited. The cost is reading
the base. A save that replaces everything gives up after one leaf in each megabyte.

Pieces must not multiply for ever. The obvious cure is to store a node whole once it has too many, which is cheap on
average but makes that one save 62 kB, and the project is judged by its slowest saves. We did not build that. Instead each
edit of a crowded node joins the longest row of pieces that 2,560 bytes or 12 entries pay for.

4 KiB patches at random offsets in 32 MiB, where every leaf soon has all the pieces that it will ever have. Bytes stored
beyond the edit, with 40 for each chunk's framing. The budget is 7,200.

| | Edits | Mean | p99 | Worst | Over budget |
|---|---|---|---|---|---|
| Splices name only whole chunks (e0b1376) | 20,000 | 4,300 | 12,136 | 36,160 | 4.3% |
| A leaf may name spliced leaves (7529ec5) | 20,000 | 4,106 | 7,876 | 13,408 | 1.9% |
| No joining by an edit that runs on from the leaf before; lists join 12 entries, not 8 | 100,000 | 4,504 | 7,572 | 14,116 | 1.6% |
| No joining by an edit that moves a cut (43a0421) | 100,000 | 4,469 | 6,904 | 13,476 | 0.5% |

We had guessed that the lists would make the tail. It was the cuts. A patch that makes or destroys a cut shifts the next
few leaves as well, and each of those listed its 17 pieces again. Now it names the two leaves that it overlaps, in about
300 bytes. What is left of the tail is patches after which the cuts take many leaves to meet. Only other cuts would
remove it, and they would change every sum. [Performance](figures-of-0.1.md#content) has the other sizes.

The allowance hardly matters between 1,536 and 2,560 bytes: less is a little cheaper for each patch, and leaves smaller
chunks. At 1,024 a leaf of appends ran out of its 64 pieces and was stored whole, for 72 kB.

What it costs:

- A file that was built from tiny appends stays in chunks of 2.5 kB, 25 times as many as it needs, and compresses worse.
- A chunk stays while any piece of it is in use. Random patches kept up to 2.1 times a file's size at the worst moment
  that we sampled, and 1.4 times after 100,000. Bytes that were overwritten can so outlive history.
- An edit adds a level of chunks, so a receiver that asks level by level pays another round trip.
- A walk must remember references, not chunk ids, since two parts of one list lead to different chunks.

## Compression

Go 1.26's source tree, 128 MB, in pieces of up to 63,000 bytes, on one core of a busy machine, with `klauspost/compress`:

| | Size | MB/s | State |
|---|---|---|---|
| S2 | 41.1% | 676 | 71 kB |
| Deflate, level 1 | 32.0% | 217 | 861 kB |
| Zstandard, fastest | 30.7% | 257 | 458 kB |
| Zstandard, default | 28.9% | 199 | 1,486 kB |

Envelopes and framing add 7 points on the wire, which would leave S2 just under the goal of half. We took Zstandard's
fastest level. It adds 24 µs to a save of 4 KiB of text, about 1% of the wait for synced on loopback, and its smaller
chunk gives that back on any link slower than 500 Mbit/s. Encoders sit in a weak pool that all devices in a process share,
so an idle one keeps none. Making one again costs 0.1 ms and 320 kB.

Data that will not compress is found by counting equal pairs among at most 512 sampled bytes. That misses random
bytes that repeat within one chunk, which are stored as they are. Lists are not compressed: they are keys and hashes.

Sealing is bound by what is done to each byte: a copy, the cut, two hashes and AES-GCM. Their times add up to 1.04 GB/s
on one core, and a large write reaches 0.89. Padding cost one more copy, in cache. On many cores the copy and the cut
are serial, which allows 6.6 GB/s, and we reach 2.6, where the first release reached 2.2. Spreading a file's last megabyte over
four goroutines gained only about 10% on random bytes and 50% on text. We did not find why that machine scales so poorly.

## What a hostile author can cost

A frame is refused unless it is one block, since each block has tables to build, and it is decoded into a buffer of fixed size.
The cuts make every node but a file's last large, so readers now insist on that. It ends trees of one-byte leaves and
chains of one-entry lists, and the first release wrote no such tree.

Repeats cannot be refused, because an honest save may reuse one chunk many times. They hurt in one place: an edit cuts
until its cuts meet the old ones, which in a stated petabyte of repeats is never. The editor gives up after 32,768.

## The keyed cuts and the attacks of 2025

IACR ePrint 2025/532 (Alexeev, Percival and Zhang) and 2025/558 (Truong, Merz, Scarlata, Günther and Paterson) recover the
keys of several backup programs' chunkers from the sizes of a known file's chunks. We could not get the papers. We read the start of
[one author's summary](https://blog.ktruong.dev/breaking-cdc), and excerpts of the discussions at
[restic](https://github.com/restic/restic/issues/5291) and [Borg](https://github.com/borgbackup/borg/pull/9987).

Ours is of the kind that they break. A cut says that the top 14 bits of a sum of table entries are zero, with
multipliers that the file's bytes give, so each is a linear constraint on the secret table. A file of just two byte values
leaves two unknowns. We did not build the attack, and take it to work. The claim that sizes tell nothing to someone without
the secret was wrong.

Padding cuts what one chunk's size shows from 15.0 bits to 4.0, computed from the distribution of cuts. That is no cure.
Whoever chooses the file can set the possible cuts further apart than the padding, and 4 bits a chunk identify a file of a
megabyte to someone who has the table.

The papers' cure passes a universal hash of each window through AES. We did not adopt it:

- It moves every cut. Old and new copies of one file would then have different sums and conflict, unless every device read
  all its files again, which one that holds only placeholders cannot do.
- It does nothing against the likeliest holder of a second disk, a thief who has already had a member and its secret.
- Compressed sizes show something of a file whatever the cuts, and most files are one chunk.

So the claim changed, and the cuts did not.

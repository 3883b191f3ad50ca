# Saves behind bulk work: the one lock

The first measurement of format 2 found it slower than the release where it matters. On an idle 32-core machine:

| | Release | Format 2, unprofiled |
|---|---|---|
| A 4 KiB save during an import, p50 and p99 | 11.8 and 37 ms | 15.9 and 92 ms |
| 20,000 files of 4 KiB | 0.73 s | 1.29 s |
| One save on an idle pair, p50 | 2.61 ms | 2.96 ms |

## The cause

The profile of the import had no large item. What it had was 27 µs a file under the replica's lock for planning, sealing and indexing,
in holds of 128 files, and 18 µs a file more for each peer, to find the envelope and read it back. A save takes the lock about a dozen
times on the two devices. Go's mutex lets a running goroutine take it again ahead of one that has just been woken, and after a
millisecond becomes a plain queue. Either way each of the dozen waited for several holds of 3 ms.

## Options

- **A lock for each part of the state.** It is the only option that would raise throughput too. But both gates rest on checking the epoch and
  storing in one hold, and the simulator does not interleave threads, so it could not have checked the result. Not built.
- **Shorter holds alone.** They shorten each wait, but a save still queues behind every import, peer and commit. Not timed apart.
- **Two classes on one lock.** Bulk work lines up outside, one contender at a time, and lets through whoever is already waiting. It does not
  wait for later arrivals, so a stream of saves cannot starve it. This was built, with holds of 32 files.

Work also left the lock: reading envelopes to send, parsing a whole segment to find one, and the rename that ends a rewrap. Signatures are
checked for four frames at once. Wraps are still made under the lock, so the gate out is as it was. Bulk commits pause for 8 ms when more bulk data has come in meanwhile ([at first, whenever the next was due](mount-speed.md#the-slow-saves)).

Together these took the p99 during an import from 92 to 10 ms, in one run of each. They were not timed one by one: the only machine free for
that had a load of 60 to 300 on 32 cores, and there the same build took from 1.5 to 3.4 s for the same import.

## What it cost

Strict turns leave the lock idle. A trace of one second of import showed 0.48 s in which a goroutine had been woken by an unlock and was not
yet running: Go queues it behind the unlocker, which carries on, until another thread wakes and steals it. So bulk work now gives up its processor as it unlocks.
20,000 small files took 1.11 s before that and 0.81 and 0.85 s after, with cheaper notes of local copies in between too.

## During a transfer it is the disk

There a trace showed saves waiting in fsync, and hardly at all for the lock. An fsync is several requests in turn, and each queued behind the bulk data sent
since the last. Bulk writes now wait, for 10 ms at most, while an urgent commit runs. In two alternating runs the p99 was 18.9 and 18.9 ms without that, and 13.9 and 13.0
with it. The transfer lasted about 17% longer, under 250 saves a second. On the busy machine the same comparison had shown nothing.

## The roofline for small files

Thirty times Syncthing is about 0.35 s, or 17 µs a file in every serial stage. On a busy machine the stages were:

| Stage | µs a file |
|---|---|
| Under the sender's lock: plan 7, seal and sign 4, wrap and append 2, index 7, queue 2 | 22 |
| Under it too: look up the old file, and pick and wrap each envelope for a peer | about 6 |
| Parse the tar stream | 7 |
| Under the receiver's lock | 8 |

So the goal needs the sender's lock split, or an import planned and indexed by the directory and not by the file. The release kept
versions as pointers in maps, where format 2 encodes three rows and makes about twelve lookups for each. That is the price of an index
on disk, and leaves this row about level with the release.

Two smaller causes were removed. The index's unsaved rows were a B-tree, whose comparisons were 7% of the sender's time. They are now a hash map, put in
order only when a scan may meet them. And the record of local copies formatted and hashed three strings a file under the lock.

## One save

A trace of one save from cold, in µs: request read to sealed 280, stored and signed 160, handed to the socket 270, the peer's checks and
writes 330, its two fsyncs started 240 and finished 520, the answer 100, the reply 160. The goal of 1.5 times the floor leaves about 450 for
all that is not the floor's own fsync, and Ed25519 alone takes a third of that on a cold core.

The disk, timed alone with 4.4 kB writes, at p50:

| Files synced at once | Appended | Preallocated | Overwritten |
|---|---|---|---|
| 1 | 493 µs | 381 | 276 |
| 2, as on one device | 599 | | 396 |
| 4, as when two devices share a disk | 763 | | 544 |

So one file for both chunk and envelope would save 0.1 to 0.15 ms, and files filled with zeros ahead 0.2 ms. Both would change what counts as a torn write, and together they
would close a quarter of the gap. Neither was built.

# The envelope

## The problem

Each version needs its own key, wrapped for exactly the members, with a post-quantum KEM. It is also signed by its author. Done plainly, that is two public-key operations for each file and one more for each recipient, and they recur at every eviction.

Both savings below were built each way and timed with `lockbox-lab bench small rewrap`, on a 32-core machine that other work kept busy. CPU seconds are the steadier figure.

## An encapsulation for each file, or for each epoch

| 20,000 files of 4 KiB | For each file (`9da0185`) | For each epoch |
|---|---|---|
| Import to synced | 17.7 s | 1.3 s |
| CPU, all processes | 34.1 s | 4.0 s |
| Eviction to rewrapped, five devices | 18.4 s | 0.20 s |
| A wrap | 1,168 bytes | 60 bytes |

This was one run each, as the gap left no doubt. The per-file build wraps on one thread, so more cores could hide some of its time but none of its CPU.

What the table costs: a wrapping key in memory opens every wrap made under it for that recipient. A member's memory already holds every content key's worth of access, so nothing new is exposed. A session also carries 1,152 bytes for each member, once.

## A signature for each version, or for each batch

| 20,000 files to synced | For each version (`cf8cb13`) | For each batch of 16 |
|---|---|---|
| 32 cores, three runs | 2.93, 2.45, 2.35 s | 0.92, 2.69, 0.99 s |
| 2 cores, three runs | 3.14, 2.24, 2.96 s | 1.64, 1.41, 1.17 s |
| CPU on 2 cores | 5.0, 3.7, 4.6 s | 3.2, 2.4, 2.2 s |

The 2.69 s run met a load spike: the bare copy beside it also took three times as long as usual.

A signature over a plain list of ids would force a device to keep the whole list, or to pass on the whole batch. With a hash tree each version carries its own path, so versions stay independent. The path adds up to 128 bytes for good. Sixteen is where the signature stops mattering: verifying falls from about 50 µs to 3 µs a version, and doubling again would save 1.5 µs for 32 more bytes. A single save is a batch of one, and pays nothing.

## Smaller choices

- **The body's key was first derived with HKDF.** In a profile of opening 200,000 files that was 8% of all CPU time, with its allocations. The input is a uniform key of fixed length, so one SHA-512 gives both the key and its commitment.
- **The header is in the clear.** Stubs must be kept for good and be checked without a key, or each would need wraps, and rewrapping, for ever. The price is that a disk shows who wrote when.
- **Every member's wrap is sent**, though a receiver uses only its own. Sending one would mean that nothing in flight to a survivor is ever wrapped for an evicted key, and no link would need resetting. I kept all of them because "the wraps match the members exactly" can then be checked on the wire by anyone. It costs 60 bytes a member, and a reconnection when an eviction meets a push in flight.

## What it costs on the wire

About 670 bytes a file between two members, counting the offer, the request and the acknowledgement. On a saturated link that leaves 77% for the content of 4 KiB files. Sending a batch's signature and author once would recover some of it, and was not built.

# Why the hub's store is no library

A hub keeps its dossiers in memory, and on disk in a log of about 360 lines (`internal/hub/wal`). That is a second record format
beside a device's store, with its own recovery, so we looked for something to replace it with.

A hub needs three things of it. Commits are grouped. A torn tail must not stop the next start. And damage must be noticed, because
a hub loads its own records without checking their signatures, which is eight times faster. A record with a flipped bit would be
given to devices and other hubs, refused by all of them, and never mended.

We put two libraries and our log through one probe. It stored 7,000 entries of 9 kB, eight to a commit, which is one hub's share of
the fleet. It then timed 300 small commits. Last it damaged 200 small stores, half by flipping a bit and half by cutting up to
8 kB off the file's end, and opened them. These are two runs on a busy machine, so the times are rough.

| | Ours | `bbolt` 1.5.1 | `tidwall/wal` 1.2.1 |
|---|---|---|---|
| Storing a share | 0.5 and 1.3 s | 1.2 and 1.4 s | 1.0 and 1.1 s |
| Bytes written for 63 MB | 63 MB | 310 MB | 63 MB |
| A small commit, p50 | 0.24 and 0.18 ms | 0.41 and 0.74 ms | 0.26 and 0.44 ms |
| A flipped bit, of 100 | noticed in all | wrong bytes in 89 and 88, and one panic | wrong bytes in all |
| A short tail, of 100 | opens | opens | refuses to open, by default |

Speed does not decide it. Neither library has checksums on its values, so we would keep ours, and the grouping of commits too. The
homes of release 0.1.0 must still open, so the reader would stay as well. What a library would replace is the rotation and the
snapshot, about a hundred lines. Both also open files themselves, which would take the hub off the fake disks on which its tests
hang and fill it.

Sharing a device's store was ruled out on paper. That one seals its records under a device's keys, and is built around erasing old
wraps in place. A hub has neither keys nor wraps.

So the log stays. One weakness is known: after a bad entry the rest of that segment is skipped. The other keepers refill it.

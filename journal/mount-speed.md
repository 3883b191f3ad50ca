# The mount's speed

The goal is half of gocryptfs's time on five pieces of work, with our device replicating to a peer.
`lockbox-lab bench-mount` runs both. The figures are from an otherwise idle 32-core AMD EPYC virtual
machine with Linux 7.3. On a busy one they varied by half from run to run, and decided nothing.

## Fewer requests first

A program sends the mount one request at a time, and each is a round trip between two threads. A trace
shows `cp` down to the least that FUSE allows for a file: `LOOKUP`, `CREATE`, `WRITE` and `FLUSH`, and a
`RELEASE` that nobody waits for. Checking permissions ourselves avoids a `GETATTR` of the directory
after each change. Files that are written from scratch bypass the page cache. `ls -lR` needs no request
for each file at all, which is why it is ten times faster than gocryptfs.

## Then cheaper ones

Medians of three runs at a quarter of the size, in milliseconds. gocryptfs took about 2,100, 1,400 and
430. The rows come from two sittings, and build on one another where they say "and".

| | `cp -r`, 5,000 files | `rm -r` | read 256 MiB cold |
|---|---|---|---|
| go-fuse's own loop (as in 010e5cb) | 3,299 | 1,509 | 322 |
| our loop, polling for 150 µs before it sleeps (3dcbce8) | 2,927 | 1,155 | 305 |
| and saves on the bulk lane | 2,909 | 1,119 | 292 |
| our loop, polling for 600 µs, with 8 MiB of read-ahead | 2,900 | 1,035 | 323 |
| and saves on the bulk lane with 20 ms between commits, and large reads answered in line | 2,052 | 1,084 | 203 |
| and direct I/O for readers | 2,032 | 1,031 | 155 |

The first guess was that waking our thread was most of the cost. It was a tenth, and polling was kept
for that and for `rm`. The second guess was the urgent lane, and changing lanes did nothing. What
mattered was committing less often: each file was being appended to a pack while the previous file's
fsync ran on it, and woke two more threads. The bulk lane would have let later saves overtake a burst,
so `replica/burst.go` paces the urgent lane instead. That reaches `rm` too, which the experiment did not.

Handing each large read to another goroutine cost more than the copy that it did, so only an fsync, or a
request that takes 2 ms, starts another reader. Direct I/O for readers was faster again on this
benchmark, and was left out: every small or repeated read would become a round trip.

## Where it stops

Four runs at full size, as a share of gocryptfs's time:

| | 20,000 files | 200,000 files, one run | Goal |
|---|---|---|---|
| `cp -r` | 1.04 to 1.18 | 1.09 | missed |
| `ls -lR` | 0.09 to 0.10 | 0.08 | met |
| `rm -r` | 0.58 to 0.66 | 0.58 | missed |
| write 1 GiB | 0.17 to 0.49 | 0.22 | met |
| read 1 GiB cold | 0.48, 0.48, 1.30, 1.32 | 0.52 | met in two runs of five |
| save to synced, as a multiple of the API's | 1.3 | 1.3 | met |

The two slow reads were each the first full-size run on a fresh machine. The cause was not found.

`cp` takes about 480 µs a file, and the goal is about 210. In a profile the reader spends 54% of its time
waiting for `cp`'s next request, 9% waking it with replies, and 30% on the save, of which the signature
is the largest part at 13%. So a save that cost nothing would still miss the goal: the four round trips
are the limit. FUSE over io_uring, which keeps a request on its caller's core, might lift it, but needs
a module parameter that a user cannot set, and was not tried. One signature for each burst would
probably bring `rm` within its goal. It needs versions to be shown before their envelopes are stored.

Replying to `close` before making the version would hide more, and was rejected: a full disk could no
longer be reported to the program.

## A second look

These ran in turn on one busy machine (load 25 to 50 on 32 cores), with 5,000 files and a peer. They compare with each
other only: gocryptfs took two to three times as long there as above. Medians of six, in milliseconds, from 3af9edf.

| | `cp -r` | `rm -r` | Verdict |
|---|---|---|---|
| As it was | 1,939 | 794 | |
| No polling | 2,708 | 950 | Polling still earns its place, even when cores are short. |
| No polling, and the reader pinned to the caller's core | 2,772 | 959 | The hope was a plain switch between two threads in place of waking another core. It gained nothing. |
| Answer `FLUSH` and `UNLINK` first, and do the work while the caller wakes | 1,595 | 629 | The most that hiding the save can give. |

So `cp` would gain 18% for giving up the report of a full disk, and would still miss its goal. That stays rejected.

A deletion is different, because the store holds space back for it. It is now answered once it is planned, with the folder
still locked, so nothing can look in between. That is done only in a burst and while the reserve is whole. It needed no
change to how versions are stored, unlike sharing a signature. Over ten more pairs of runs `rm -r` fell from 655 to 554 ms,
and was faster in all ten; `cp -r`, which the change does not touch, differed by 3%. The ratio to gocryptfs on a quiet
machine was not measured again.

The profile also caught the new [record of opened files](mount.md#across-a-restart) rewriting itself in quadratic time, because
`Seal` grows a slice by exactly what it needs. That took nearly half of the reader's time in `rm -r`. Once fixed, the
record is about 1% of `cp -r`.

## On a third machine

At 62e5ba2, on an idle machine, `cp -r` took 0.63 and 0.65 of gocryptfs's time and `rm -r` 0.44 and 0.46. The comparison above had found no gain for `cp -r`, so we
put most of that down to the machine, and did not run the older build there to confirm it.

## On format 2

The release and c860dda ran in turn, three times, on an idle machine. `cp -r` took 1.17 to 1.26 of
gocryptfs's time, and the release 1.17 to 1.24, so the 0.65 above was the machine's. A profile on a busy machine showed no new hot spot: answering took two fifths of the
device's samples, and half of that was the save. But `ls -lR` took 0.24 s against 0.12, `rm -r` 2.0 against 1.6, and the p99 of a save was 11.9 ms against 3.1.

### The slow saves

We suspected burst detection, the index's snapshots, the overlay and the mount's drafts. It was none of them, and no profile would have shown it, because it was a sleep on
the other device. Printing each slow save in two parts did: writing and closing took about 1 ms, and the `sync` after it mostly 11 to 13. A cluster that tight is a timer.

`sync` pings the peer, which answers after a bulk commit. A `PUT` waits on its own receipt and sends no ping, which is why the API was spared. If the ping came while
the save was still being committed, the peer took the save for something that a check had just found, and asked for a second bulk commit. And a bulk commit that was due at
the end of another waited 8 ms, [to leave the disk to small saves](one-lock.md). So the pause that was meant for saves delayed them.

Now only bulk data earns the pause, and a version that is already in the report asks for no second commit. With the first change alone, side by side on a machine with a load near 100,
saves over 8 ms fell from 430 to 116 in 1,000, and in a second try from about 517 to 222; the release had about 114 there. With both, on the idle machine, the p99 is
3.7 to 4.0 ms, against the release's 2.7 to 3.4 in turn with it. The API's own p99 is 0.4 ms above the release's in those runs, which is about half of what is left.

Answering a ping with no commit at all, when the report is already complete, could save the peer one more fsync. It was not built: the protocol promises that all the
peer had is durable, and we had not shown that nothing but the report relies on that.

### Listing and deleting

The release kept every version in memory. Format 2 reads two rows of the index for a name, and decodes the version. The mount did that twice for each name in a listing:
70 ms to list 10,000 files and 60 ms to look them up again, of 130 ms of answering. A listing now keeps its entries, and uses them until the folder reports any change at all. It
still asks whether a peer is about to replace each one, as a lookup does. `ls -lR` fell from 0.24 to 0.20 s, while the release took 0.12 and 0.14 in the same two sittings. What is left is the first
reading of the rows, which is the price of memory that does not grow with the folder.

`rm -r` has no single cause. These are shares of the time spent answering, from one profile on the busy machine:

| | Release | Format 2 |
|---|---|---|
| Signing | 39% | 19% |
| Entering the deletion in the index | not among the top | 19% |
| Looking the name up, in the mount and again in the plan | about 10% | 20% |
| Listing the directory | not among the top | 11% |
| The record of opened files | not among the top | 9% |

That record asked the system, for each file, whether `cp` had exited. It now remembers the answer. A probe of the index also stopped decoding the value that it does not need.
With those and the listing, `rm -r` took 1.8 to 2.1 s where it had taken 2.0, which is no gain that we can show. A cache of decoded versions was not tried: callers change
the version that they get, so each would need a copy.

`cp -r` was left alone. It takes as long as in the release, and its profile is the old one: of the reader's 3.8 s, 1.6 went to polling for the next request, 0.5 to replies and 1.3 to the save.

## Counting requests

A count of the kernel's requests, for 1,000 files, shows nothing left to remove. `cp -r` sends 1,030 `LOOKUP`s and 1,000 each of `CREATE`, `WRITE`, `FLUSH` and `RELEASE`. `rm -r` sends 1,000 `UNLINK`s and
no lookup. `npm ci` of 10,806 files sends 87,000 requests, and half of them are lookups: 25,000 of missing names, and 19,000 of names that exist.

In an ignored directory each of those followed its path from the root on both sides, which was a fifth of the time spent answering. A directory that only the private side has now answers by itself.
`BenchmarkIgnoredTree` went from 143 to 169 µs a file to 100 to 130, in three alternating pairs. `npm ci` took 1.47 times the bare disk before and 1.19 after (medians of five), but the first was being profiled, and the load differed. Letting the kernel cache missing names was not tried: a `put` could then be followed by "not found".

`rm -r` looks each name up twice, in the mount and in the plan. Commit b9cd29c let the plan check the version instead. On 50,000 files, in five alternating runs at a load of 130 to 250:

| Medians | `rm -r` | The device's CPU | `ls -lR` | The device's CPU |
|---|---|---|---|---|
| The release | 10.0 s | 7.4 s | 1.3 s | 0.67 s |
| Format 2 | 14.5 s | 11.7 s | 1.7 s | 0.92 s |
| With one lookup | 12.7 s | 11.0 s | 1.7 s | 0.94 s |

The times ranged from 12 to 19 s either way, and 6% of CPU did not pay for a second way to delete a file, so it was taken back. The rest of the gap is the index: entering the deletion is a fifth of the answering, and
listing a ninth. Three quarters of the answering in `ls -lR` is reading two rows for each name. Closing either gap needs a change to the index, not to the mount.

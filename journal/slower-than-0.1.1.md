# Slower than 0.1.1

The first figures of 0.2.0 had four rows that were worse than 0.1.1's, and none had been profiled. One was a bug, one was partly a leak in the pacing of bursts, and the others have no single cause.

Times are from `lockbox-lab bench --cores 8` and `bench-mount` on an idle machine, with the programs taking turns, and every run is shown. Each table or pair had a machine of its own, so compare only within one.
Profiles (`--profile`) are from a busy machine, in seconds of CPU.

## Mixed files

`mixed` took 12.4 s against 7.9, on the same CPU in all, which points to one serial stage. Of the sender's 19.8 s, 5.5 were in `queue.head`, under the lock.

That function looks at every save that has begun, and takes the cheapest. If the cheapest was a large file of the backlog, it began the next small one, since small files go first. But it did not ask whether
a small one had begun already. A large file whose header has yet to leave costs nothing, and so does one that is nearly sent. So each call began another, and all were scanned for every chunk.
Only an import of both kinds shows it, and the order of sending looked right throughout. The backlog's large files now rank below its small ones.

| `mixed`, s | Before | After |
|---|---|---|
| The rank (569ee13), beside 0.1.1 as *before* | 5.87, 3.36, 3.17 | 4.00, 3.88, 3.86 |
| Files of up to 256 KiB go whole, if they fit a frame (f0cac7c) | 5.65, 3.77, 4.49 | 3.54, 3.63, 3.79 |

The first run on each machine was slow. The rank left about 15%. A file of over 64 KiB had its chunks listed without the lock, which ends the frame, and a quarter of these files are that large.
A frame is 10 ms of its link, so nothing changes below 50 Mbit/s. The second row also has the three changes below, which were not timed apart from it here. Its gain is near the noise, and it was not run beside 0.1.1.

## A lone save

We suspected an extra commit for firm marks. **That was wrong.** Under `strace`, both releases made 493 calls of `fdatasync` for the same saves, and the same writes and messages for each. A firm mark rides in the
write of the durable mark, which is 58 bytes in place of 29. Counting the jobs that are woken gave the same two for each save. The links are asked for a frame about a tenth more often.

| 4 KiB to synced, ms | 0.1.1 | 569ee13 |
|---|---|---|
| 300 ms apart, p50 | 2.78, 2.86, 2.63 | 3.37, 2.90, 2.69 |
| 300 ms apart, the worst of 30 | 12.0, 7.40, 5.04 | 6.81, 6.38, 5.82 |
| 5 ms apart, p50 | 2.17, 2.48, 2.17 | 2.93, 2.44, 2.35 |
| 5 ms apart, p99 of 150 | 2.66, 3.37, 2.93 | 4.01, 3.87, 3.14 |

So the gap is about 0.2 ms, and these short runs do not show the doubled p99. Over 4,000 saves the author used 0.26 ms more CPU for each and the peer 0.15, which is a fifth and a quarter. Each was switched out about twice more for a save.
No function stands out in the profiles of that run, and nothing was changed.

Beside an import, p50 was 4.85, 5.73 and 4.45 ms with all the changes here, against 4.90, 4.12 and 4.18 for 0.1.1. The p99 was 12.4, 14.1 and 10.9, against 15.3, 11.4 and 10.9. Its profile has nothing new at the top either.

## `rm -r` on the mount

| 30,000 files, on the device that has the mount | 0.1.1 | 0.2.0 |
|---|---|---|
| Answering the kernel | 4.14 | 5.76 |
| Of that, signing | 1.12 | 1.14 |
| Entering the deletion | 0.84 | 1.05 |
| Working out what it follows | | 0.36 |
| Waking whoever waits for the lock | not among the top | 0.35 |
| Outside that, Go's scheduler | 0.53 | 1.13 |

The last two rows were the clue. A [burst](mount-speed.md) only put off the *wake-up* of the link. Its deletions were in the scheduler's queue, so every answer of the peer sent the few that had gathered, and those drew the next answer.
Changes without content now reach the scheduler only when the burst is released. Those with content cannot wait so, since one may have to name a stream before its lease ends.

| 10,000 files, ms | Before | After (53749c8) |
|---|---|---|
| `rm -r` | 2796, 2504, 2592 | 2216, 2361, 2334 |
| gocryptfs beside it | 3055, 2602, 2833 | 3276, 3193, 2907 |
| `cp -r`, which should not change | 5400, 5464, 5510 | 4955, 5668, 5097 |

That is a tenth. Side by side on the busy machine, 0.1.1 took 12.2 and 12.1 s, the build before 13.1 and 13.5, and this one 12.8 and 12.5. What is left pays for the order and the firm rule.
A cache of decoded versions could save at most 4% of the answering, and was not built.

## A new device after a restore

With 100,000 files the join took 14.9 s, and 3.8 before the removal. At a million it is 136 and 35, so nothing grows faster than the folder.

| The newcomer | Before | With the first change |
|---|---|---|
| Entering 300,000 versions, under the lock | 6.3 | 4.3 |
| `status`, under the lock | 1.63 | 0.17 |
| Opening envelopes, in the goroutine that also enters them | 0.82 | 0.40 |
| Signatures, side by side | 2.6 | 1.7 |
| Saving the index, in the background | 2.4 | 1.5 |

The machine was less busy for the second column, so only `status` has really changed. It rebuilt the set of versions that are being fetched, one scattered dot at a time, and the benchmark asks every 5 ms.
A waiting `sync` did the same after every frame. The fetcher now keeps that set.

Envelopes are now opened while earlier frames are entered, as their signatures already were. The result stands only if the wrap table that opened them is the one in force at the frame's turn, so the gate accepts nothing more.

| 50,000 files, on the idle machine, s | After the restore | Before the removal |
|---|---|---|
| Neither change | 4.30, 3.46, 4.22 | 1.17, 1.26, 1.42 |
| The fetcher keeps its set (e3020ee) | 4.16, 3.16, 3.65 | 1.38, 1.16, 1.24 |
| And envelopes are opened ahead (9895bd5) | 3.24, 2.95, 3.91 | 1.18, 1.22, 1.10 |

Each gains about a tenth, which is within the spread. Together they were faster in all three rounds, by 7 to 25%. A million was not run again.

The goal of 40 s at a million is still missed by far. Every file is shown, taken out and shown again, so the join takes about three times as long as before the removal. [Taking the current files first](bounded-holds.md#a-new-device-after-a-removal-and-a-restore) remains the only way that we see. [It was tried](bounded-holds.md#taking-the-current-files-first), and loses history when a link is cut.

## Small and large files

`small` took 0.85, 0.97 and 0.88 s, against 0.79, 0.93 and 0.81 for 0.1.1. The two profiles have the same shape, and the sender's lock differs by a tenth. [The bound](bounded-holds.md#small-files) still holds, and thirty times Syncthing is missed.

`large` has not regressed. For 2 GiB, on the two devices together:

| | CPU s |
|---|---|
| The kernel: two writes to the page cache, one read, and two sockets | 6.6 |
| AES-GCM: sealing once, and TLS at each end | 2.1 |
| BLAKE3: twice on the sender, and once on the receiver | 2.7 |
| Copying | 1.0 |
| The rest: cutting, checksums and Go's scheduler | 3.7 |
| The `put` command, by difference | 3.7 |

Our own copies are 5% of that. As [before](large-files.md#the-limit), the sealed second copy is why it takes twice Syncthing's CPU, and nothing was changed.

# Hearing `syncfs`

## The problem

[Every write is drafted](every-write-is-drafted.md), but not synced. `syncfs` on the mount reached neither the device nor the home's disk, so a power cut after it lost updates, closed files and commits.
All twelve cases of `TestSyncfsSurvivesAPowerCut` failed, in both of two runs.

## What the kernel does

Earlier entries say that a user's mount cannot hear the call. That was wrong. `SB_I_NO_DATA_INTEGRITY` spares only the second pass over the inodes. `syncfs`, unlike `sync`, makes a first pass too, and waits for the flusher.
The flusher does not wait for pages, but it waits for the `SETATTR` that writes a dirty inode. A toy server on Linux 7.3 (FUSE 7.46) delayed each such answer by 500 ms:

| Before the call | `syncfs` took |
|---|---|
| Nothing, a write, or a dirty page | 0.1–0.5 ms |
| A write, with the write-back cache | 1,001 ms |
| A direct write during which the file shrank, with no such cache | 501–503 ms, six times in six |

## The options

| Option | Outcome |
|---|---|
| `FUSE_HAS_SYNCFS` | It is of FUSE 7.47, and only for privileged servers. This kernel does not offer it even to root, so it could not be tested, and was not built. |
| `fuseblk` | Needs root and a block device. |
| The write-back cache | It [hides who writes](mount-core.md#what-syncfs-cannot-do). |
| Make each change durable before its answer | Too slow: see below. One program's calls come one at a time, so there is nothing to group. It is the fallback while the bell is late. |
| Keep one hidden inode dirty, as a bell | Chosen. |

The rule is that no change is answered unless the bell is set or the change is durable. A helper sets it at the first change. When it rings, the mount syncs the store and the drafts, and then answers.
After a quiet half second or so the helper closes the file, so an idle mount does nothing and can be unmounted. That close must ring the bell, which checks the mechanism in each round.

A ring makes no version, since the kernel's own write-back rings too, and other devices would get half files. So a new file that is still open comes back as `unfinished`, as after a kill.

## What it costs

Milliseconds, as the range of three runs of each by turns, on ext4. The load was 83 to 99 on 27 cores, so only the last column's gap is beyond the noise. The tree has 415 files.

| Work | Before | The bell | Durable before each answer |
|---|---|---|---|
| `cp -r` | 661–1,028 | 449–544 | 3,175–4,583 |
| `tar x` | 701–871 | 498–1,294 | 5,508–8,436 |
| `git clone` | 1,784–2,571 | 1,009–2,460 | 6,461–6,892 |
| A copy of 200 MiB | 1,437–2,272 | 1,149–2,186 | 3,816–5,124 |
| 1,000 commits, WAL and `NORMAL` | 229–570 | 245–549 | 3,503–4,608 |
| 1,000 appends, each with a close | 665–1,509 | 804–1,439 | 8,378–9,428 |
| One save of 4 KiB on an idle mount | 5–12 | 5–28 | 22–45 |

The last column is `conn.answer` calling `SyncAll` in place of `cover`. The first change after a pause waits for the bell: a `mkdir` took 2.8–4.7 ms against 0.7–1.8 for the next, at a load of 34. The helper stays, with 6 MB of its own.

## Wrong guesses

- The first version extended the file, and waited to see the new size before it set that back. This kernel drops the pages before it raises the size, so the wait never ended. The write now stays within the file.
- The first `mkdir` in the root took 253 ms. It held the lock that the helper needed to look up its file, and so fell back to the disk. The name is now looked up at the start.

By reading, a close within 20 ms removed a draft that a ring had just synced, before its version was durable. It now waits. No test showed that loss on ext4.

## Faults

A model that did not write the bell tried it on real processes. Three programs wrote and called `syncfs` in loops, and a fault came at a random moment. A run failed if they made no progress, the device did not end, or a process was left.

| Fault | Failed at first | With the fixes and a mapping |
|---|---|---|
| The device is killed | 0 of 30 | 0 of 30 |
| It is frozen, and then continued or killed | 0 of 24 | 0 of 24 |
| It is locked, its disk fills, or it is unmounted: plainly, lazily or by force | 0 of 25 | 0 of 25 |
| The helper is killed | 2 of 15 | 0 of 15 |
| The helper is frozen | 9 of 9 | 0 of 9 |

One series of unmounts ended early, as the next start did not mount. A late program had probably written to the bare directory. The table has the series that waited for the programs to start.

The mount waited for the helper's pipe while it held the helper's read. A killed helper cannot die during that read, so the pipe never closed, and the device could not stop. Each step now has five seconds, and ends with the mount.

The mount also let the machine sleep after 200 ms of quiet, with the bell still set. The helper's close, or the kernel's own sync, could then have met a frozen device. The bell now comes down first. No machine was suspended.

## Mapped pages

A store to a mapping makes no request, so it set no bell. Now an open for reading and writing sets it, and it stays until the last such file is released. At a ring the mount has the pages sent before it syncs.
The next store and `syncfs` may follow the answer at once, so the file is made dirty again *before* the ring is answered. Other calls wait behind that ring meanwhile.

With a dirty page and the device frozen:

| Call | Before | Now |
|---|---|---|
| `syncfs` | Returned within 10 ms, three times in three | Waited, six times in six |
| `sync` | Returned, twice in three | Returned, five times in six, and three in three while a `syncfs` was waiting |

The two `sync`s that took over the 3 s of the freeze were each the first of a run, on a busy disk. With a `sync` beforehand, none took over 0.2 s.
So a bare `sync` does not wait even for a bell that is set. The kernel means that, and a mount has no other hold on the call. The earlier ruling stands for it, and it is now [a limit](../docs/limits.md#disks-and-backups).

The keeper used to call `syncfs` itself every two seconds, which would now wait for its own helper. It asks for each file's pages instead. This is the processor time of an idle device and its helpers, and the time of one `syncfs`, from one run each at a load of 100 to 200:

| Files open | Before | An open for each look | The helper keeps them open |
|---|---|---|---|
| 1 | 0.2% | 0.4%, 4 ms | 0.2%, 32 ms |
| 101 | 0.6% | 2.2%, 71 ms | 0.4%, 10 ms |
| 2,001 | 1.1% | 30%, 2.2 s | 0.6%, 21 ms |
| 10,001 | 1.6% | 82%, 9.3 s | 3.2%, 59 ms |

The last was chosen. It also skips the fsync of a file that `cachestat` calls clean.

## What is left

- It rests on how the kernel's direct write behaves, which is no promised interface. Only Linux 7.3 was tried. If five rounds in a row fail or stay silent, the device logs a warning, and `syncfs` is as it was.
- Every run was as root, with and without `allow_other`. By reading, a mount in a user namespace that does not map the machine's root never gets the flusher's request, and the check at the close would not show that.
- The kernel drops the answer's error, so [a failure goes another way](bugs/syncfs-succeeds-on-a-failed-disk.md). A device that is killed reports none.
- By reading, on a kernel whose bare `sync` still waits for FUSE's inodes, it rings the bell too. A frozen device would then hold it up until it is continued or killed.
- A `syncfs` misses mapped pages while a failed helper is being replaced, between the announcement of a sleep and the waking, and just after an open that has waited 250 ms for the bell.

# Every write is drafted before it is answered

## The problem

The kernel tells the mount of neither `sync` nor `syncfs`. A write was [appended to a draft](mount-core.md#what-syncfs-cannot-do) only below 4 MiB and 1,000 writes a second,
and only while all earlier changes were on the disk. A kill lost the rest, and with it SQLite's confirmed, unsynced commits. The bounds have gone. Each had hidden another problem.

## A write that comes before an earlier change is on the disk

| Option | Outcome |
|---|---|
| Leave it out | The loss. |
| Draft it as any other | After a kill an update could outlast its undo file. |
| Wait for the disk | Chosen for SQLite's commits, which must be in the database itself. For other files each `echo >> log` in a loop would wait for an fsync. |
| Mark its state as early | Chosen for other files. Recovery gives the name to the last timely state, and puts the early one beside it. The next write or tick makes it timely. |

An early update to a version that the kill took is dropped with that version. Otherwise the start would ask the peers for content that nobody has.

## A long copy

Its draft would double the room that it needs. So at 64 MiB the editor's chunks are synced, and the draft starts again from a reference to them.
At first that committed the editor, which would have made it forget the version whose chunks a rewrite shares.
A draft that has been synced [now does the same](bugs/download-needs-twice-its-size.md).

A smaller copy still needs twice its size. With 40 MB free, one of 20 MB failed at `close`, and the old version stayed. Starting the draft again at a quarter of the free room was tried, and taken out:
the same copies before it then left only 26 MB, perhaps because each restart seals chunks that are then replaced, and it still failed.

## What it costs

Processor time of the device in microseconds, for each call. The programs ran by turns, twice each, at a load of 250 to 460, so the waits say nothing.

| Work | Before | A file for each draft | One file, emptied and reused |
|---|---|---|---|
| A new file of 4 KiB | 587–773 | 1,020–1,247 | 640–867 |
| An append and close | 1,360–1,650 | 1,990–2,260 | 1,480–1,630 |
| One MiB of a long copy | 4,100–4,350 | 5,350–6,100 | 5,650–6,250 |
| A random write of 4 KiB | 19–25 | 40–75 | 33–40 |
| A commit, WAL and `NORMAL` | 95–100 | 115–145 | 120–125 |
| A commit, WAL and `FULL` | 1,800–2,000 | 1,900–2,900 | 1,800–2,000 |
| A commit, with no journal or fsync | 130–150 | 280–350 | 230–310 |

Sealing was expected to be the cost. For small files it was making and removing the draft's file.

## Units, mappings and rapid runs

| Case | Outcome |
|---|---|
| A new or rewritten file in a unit had no draft | Under its own name it would be half made, and beside that its program might read it. It is now drafted, and recovered beside the whole unit. Locks and temporary files still have none at first. |
| Mapped pages waited for the keeper | They are now drafted as the kernel hands them over. |
| A file closed in the last 10 ms of a rapid run was thought to be lost | A wrong guess. Only the fsync is put off: the store has written the version, so a kill keeps it and `sync` reaches it. `TestAKillKeepsTheLastFilesOfARapidRun` passed with no change. No power was cut. |

Thirty kills at random or staggered moments, in append loops, copies, git and five modes of SQLite, lost nothing that was checked against its program's answers. No half file took a name, and no ignored one reached the peer.
Apart from the three cut copies, three kills left an `unfinished` file. With no journal and no fsync, one left the database a commit short, with such a file beside it.

## Which mounts hear of `sync`

This is from the kernel's patches "fuse: allow FUSE_SYNCFS for privileged userspace servers" and "writeback: don't block sync(2) for filesystems with no data integrity guarantees".

| Mount | Gets `FUSE_SYNCFS` | Needs |
|---|---|---|
| `virtiofs`, `fuseblk` | Yes | `CAP_SYS_ADMIN` in the first user namespace |
| `fuse` with `FUSE_HAS_SYNCFS` | Yes | The same, in whoever opened `/dev/fuse`. Not built. |
| Any other | No | |

That is deliberate: no user's server may stall the machine's `sync`. For the same reason `SB_I_NO_DATA_INTEGRITY` has `sync` start FUSE's write-back without waiting for it. So a page that is kept dirty as a bell would ring too late.

## A second reading of the test of a locked database

`TestSyncSavesADatabaseWithNoLogThatStaysLocked` expected `lockbox sync` to succeed with no journal, no fsync and exclusive locking. A model that did not write the change compared it with its replacement, and accepts that.
In this mode a commit and a spill from the cache are the same writes under the same lock, so the old test could pass only by a guess that also sent half transactions to other devices.
The new test is stricter about data: the peer keeps the last whole state, `sync` fails instead of claiming success, and a close brings every commit. It still wants success where SQLite calls fsync.
The price is real: in that one mode, `sync` fails while an idle program keeps the database open.

## What is left

- A bare `sync` may return before mapped pages have reached the mount. A store to memory makes no request that could be held back, so no design closes this.
- If the disk has no room for a draft, a plain write still succeeds. Its `close` or `fsync` reports any failure.

## A second reading of what is left

This is from the arguments above. Nothing was run.

- **`syncfs` stayed open,** until the mount found [a way to hear it](hearing-syncfs.md). The mount need not hear of the call if every answered write is already durable. An fsync before each answer does that, and its cost does not make it impossible.
- **A lone `ftruncate` or `fallocate`** waited for the next write or the keeper. Each is a request that the mount answers, so it is now drafted first, as a write is. `TestAKillKeepsALoneChangeOfSize` failed in all four cases before that.
- **No design closes a bare `sync` with mapped pages**, for a user's mount that allows shared mappings. The bytes are only in the kernel, which neither waits for the mount nor tells it. Polling narrows the gap and leaves one. Refusing such mappings would break the programs in question.

A third reading [tried that](hearing-syncfs.md#mapped-pages). It holds for a bare `sync`, and `syncfs` now waits.

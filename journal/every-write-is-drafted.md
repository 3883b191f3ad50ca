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

## What is left

- `syncfs` does not reach the home's disk, so it protects from a kill but not from a power cut. The one design that an ordinary user's mount allows is an fsync before each answer. It was not built.
- A new or rewritten file in a unit has no draft for its first seconds. Under its own name it would be half made, and beside it a stray file that its program may read.
- Mapped pages wait for the keeper, and a closed file for up to 10 ms in a rapid run.
- If the disk has no room for a draft, a plain write still succeeds. Its `close` or `fsync` reports any failure.

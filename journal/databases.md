# A database is one file

## The problem

Up to 0.2.1 a SQLite database and its `-wal`, `-shm` and `-journal` synced as separate files. SQLite replays a log into whatever has its database's name, and
each file's winner was chosen alone. So a conflict, a restore, an undo, a join or a restored disk could each put a log beside the wrong database.
Some 50 fixes added ties, rescued copies and revivals, in 48 files. Ten known issues were left, eight of which lost or corrupted data. Listing a directory could make versions.

## Options

| Option | Result |
|---|---|
| More rules for pairs | Each needed history, which may be off, and bytes, which a cache may lack. |
| The pair as one unit | In a prototype that stopped SQLite at 1,800 random instants, merely reading changed 1,557 of the pairs. Every reader would make a conflict. |
| One folded file | All 1,132 folded files of that prototype were sound and had every commit, and reading changed none. The rest had a hot journal. Chosen. |

Within that, these were reasoned about and not built:

- **Fold into the bytes that local programs see.** A reader with an older snapshot reads from the database what the log does not yet have, so it would see later commits.
  The mount keeps two images: the local one, and the last version.
- **Keep the logs on the disk, in drafts or as ignored files.** That is a second pair to keep together through kills and joins. Here the folded version is the only durable
  form. An fsync of the log makes it, and after a restart there is no log.
- **Drop the log when its program ends.** `mv app.db* /elsewhere` copies the unfolded database, deletes it, and only then reads the log. Dropping or emptying the log
  at either moment loses commits. It stays until it is deleted, its database is replaced from elsewhere, or the mount stops.

## How it works

A version is the local bytes plus the log's commits. After the first fold, a commit adds only its own frames to the last version, and a checkpoint adds nothing.
A rollback journal withholds its database until SQLite zeroes, empties or deletes it. That call makes the version, and waits for the disk if the database was synced.
0.2.1 saved at the database's fsync, which is before the commit.

**A copied log is the hard case,** since nothing in it names its database, and `cp -r` brings the two in either order over an older pair. The first plan was to publish what
SQLite would see on a plain disk. That is right at the end, and corrupt in between. So a copied log is folded only if the result passes a structural check (`sqlite.Fits`),
and is otherwise kept as `unmatched`. The check's first version passed a log of a larger database, whose pages all lay beyond the end that the header gave.

**The upgrade** writes each folded database as a carrier of its log's version. Equal bytes alone would merge, but only until one device edits or deletes the file: the other's
later upgrade would bring the old state back. A device also cuts the logs that its database has outgrown, for a device that is behind. The first version of that lost data:
a second pass took the logs that the first had deleted for outgrown, and cut what it had just recovered. A test on homes made by 0.2.1 found it. Now only a log that its own run
replaced counts, and a recovered copy has a line of its own.

## What it costs

One-row updates at random, with two devices on loopback. These are the ranges of three runs of each version, taken in turn on a machine that was far overloaded, so processor
time and bytes say more than waits would. Each figure is for one commit.

| Database | Mode | Processor, 0.2.1 | Now | Sent, 0.2.1 | Now |
|---|---|---|---|---|---|
| 200 MB | rollback journal | 7.1–8.0 ms | 8.3–9.5 ms | 4.6–4.8 kB | 4.8–5.0 kB |
| 200 MB | WAL, `synchronous=FULL` | 5.1–5.4 ms | 6.4–9.3 ms | 17–49 kB | 4.4–4.6 kB |
| 200 MB | WAL, `NORMAL` | 1.4 ms | 2.4–2.5 ms | 3.0–3.1 kB | 0.9 kB |
| 1 MB | rollback journal | 6.0–7.0 ms | 6.0–7.6 ms | 55–91 kB | 7–23 kB |
| 1 MB | WAL, `FULL` | 4.0–4.3 ms | 4.8–6.1 ms | 76–84 kB | 155–458 kB |
| 1 MB | WAL, `NORMAL` | 0.17–0.18 ms | 0.15–0.16 ms | 2.5 kB | 0.4 kB |

A scattered page costs more to store than an append did. The small database sends most, and in one mode more than before. That has since been fixed: see below.

The product's code grew by about 650 lines. The guesses went, but the structural check, the reading of journals and the upgrade came.

## Checks

- `rules/sqlite` folds 400 moments of seeded work by a real SQLite, over page sizes, journal modes and vacuum modes. Each result equals SQLite's own recovery, byte for byte. The parsers ran 1.1 million fuzzed inputs.
- One or two writers in six modes were killed 36 times, their device with them in 12, while another device read. All of 2,023 reads and sampled versions were sound, and no synced commit was missing.
  A second run, of 1,334, had the race detector on.
- `test/foldersim` cuts the power during upgrades that are made apart. The simulators have no mount, so they do not see a live database.

## What a second tester found

| Fault | How it showed | Fix |
|---|---|---|
| A transaction over attached databases commits when its super-journal is deleted. SQLite ignores failures after that, and the mount saved only later. | Two of about a dozen kills lost a confirmed commit, once from only one of the databases. | Each database gets a draft at its fsync, which counts only if the super-journal has gone. None of 16 kills and stops then lost one. Saving both at that deletion was not built: a kill could still come between the two. |
| With `journal_mode=MEMORY` or `OFF`, a draft, a stop or `sync` gave a half-written database its name. | Three of five kills and stops left it corrupt on every device. | Such writes are not drafted one by one. While `/proc/locks` shows the writer's lock, a draft goes beside the file, and `sync` waits half a second and then fails. None of eight did then. The header's counter alone would not do: with exclusive locking it stands still. |
| Unsynced commits were only in memory for up to a second. | An eviction lost them, and so did a kill after a checkpoint. The retired test of the latter was right. | Each commit's pages are appended to a draft over the last version, and a checkpoint first waits for a fold. A `NORMAL` commit costs 0.19 ms of processor, against 0.15, in each of three runs. Synced ones cost the same. Knowing a commit by its 24-byte write failed: the kernel seems to split writes. |
| `restore` of a database that was deleted or overwritten before the upgrade left out its log, which 0.2.1 brought along. | By reading | The last log in history is folded in, unless the next version is its checkpoint. |
| A file of up to 1 MiB went whole until the peer had reported the version before it. | Synced commits to a WAL database of 928 kB sent 608–759 kB each, against about 290 in 0.2.1. | The bound is 128 KiB, and they send 3 kB. A peer that lacks the base needs a round trip more. |

These held, on real processes:

- 27 acts on a database that was open or whose program had died, in two modes: renames, links, copies, backups, attributes, new rules, and another device's changes and deletions.
- A writer that changed journal mode, locking, page size, mapping and vacuum mode at random, until its device was killed or stopped.
- A cache with no history, ignored databases, read-only readers, and writers on two devices at once.
- Upgrades from formats 1, 2 and 3, with and without history, with 15 databases, five of them open at a kill, and 60 kills at growing delays on each of two devices. No synced commit was lost.

## A full disk

A write-ahead log lives in memory and took no room, so SQLite confirmed unsynced commits that could be neither folded nor drafted, and a stop lost them: all 290 in the test. A synced commit failed at its fsync, but its frames stayed, and the next fold published it.

| Option | Outcome |
|---|---|
| Fail a commit whose draft fails | Not built. Rapid commits are not drafted. |
| Spend the store's reserve at a stop | Not built. It is sized for evictions, and a log has no bound. |
| The log holds its size on the disk, in a file with no name, and a stop trades that for the draft | Chosen. A write fails when the room cannot grow, as on a plain disk. Another program could still take it in the instant between. |

After a failed fsync the log is cut back to the last frame that its `-shm` has, which is all that SQLite has confirmed. Dropping the last commit would be wrong, since a checkpoint syncs too.
Only the last writer's fsync counts, or another connection's commit in progress would go. With exclusive locking there is no `-shm`, and the frames stay, as after a failed fsync on a plain disk.
With that pragma added, the test of a full disk finds one commit too many under `synchronous=FULL`. Cutting the last commit would lose a confirmed one under `NORMAL`, whose checkpoint makes the same calls.
The fsync could succeed instead, by trading the held room for a draft. That was not built: whatever is filling the disk may take the room in between, and confirmed commits would go with it.

Both mechanisms have since gone, because [every commit is now drafted](every-write-is-drafted.md), which made the first option possible. The write that ends a commit fails if neither a draft nor a fold has room, and is cut from the log.
An fsync whose fold fails syncs that draft, which takes no room, and succeeds. That needs no `-shm`. With `strace` failing an fsync on a plain disk, SQLite confirmed 7 commits and later found 8,
but a plain disk that is full fails the write, and so that was no excuse.

## A torn database that comes ahead of its log

A copied database now waits in a durable draft if it fails the structural check, or if its copier has a file open with a hot journal beside it. The second sign is needed because an update in place leaves a sound structure.
The fold then makes its version. With no log after ten seconds, or at `sync`, it is saved as it is, since its user may want to keep a damaged file. A slow copy of a database is no longer saved part by part.

Holding back every database would need no signs, but `close` would then not make a version. No bound serves a log that comes an hour later.
When `rsync` renames such a file over an older database, it becomes unsaved bytes of that one, as if `cp` had brought it. Deleting the older one meanwhile would retire a synced version with no successor.
`tar` and `rsync` show no source, so half a transaction with a sound structure passes, until its log comes.

## A lock that went missing

At a load of 100, `sync` once saved half a transaction of a database with no journal. The test was right. The kernel makes `/proc/locks` anew for each read, by line number, so a lock that goes between two reads hides
another. With one other process that takes and drops 40 locks, the test failed at its first run. A larger buffer does not help, since a read gives a page at most, and reading twice only makes it rarer.
The mount now also reads the writer's `fdinfo`, where each file's locks come in one piece. The long list stays, for a process that hides its files.

## Where a transaction ends, with no journal

The mount took a write to the header as proof of a commit, and so saved an unsynced commit together with half of the next transaction.

| Option | Outcome |
|---|---|
| Go by the order of writes | A commit's pages ascend, but those that the next transaction spills may go on ascending. |
| Have the kernel pass locks on | Not built. The mount would have to implement them for all programs, and each would cost a request. |
| Never save while the lock is held | Right, but a busy writer nearly always holds it. |
| The same, and also save when SQLite looks for a hot journal | Chosen. It does so on taking a reader's lock, in every mode, and the kernel caches no missing name. On Linux the mount checks that the caller has that lock. |

Writes go into the draft as early states, and each such lookup adds a timely one. So a kill or a stop gives the name to the last known commit.
With exclusive locking, no journal and no fsync, a commit and a spill make the same calls. `sync` used to guess, and now fails until the file is closed. macOS shows no locks, so there the lock is assumed. That has not been run.

## Encrypted databases

SQLCipher's checksums cover the ciphertext, so a fold needs no key. A file counts as such a database if it starts with noise and has beside it a log with valid frames.
The fit is checked by the page size, by no page being missing, and by the salt if the log has the first page. Leaving the two as plain files was no safer, since SQLite replays the log on every device.

## Versions from before the upgrade

Only the newest log in history was considered, and only by `restore` of a file. Now each version finds the last log that was written for it, in `restore`, with `--at`, and when it is read by its id.
Folding all history during the upgrade would have had to fetch all of it. A log that the next version took in is still left out, unless a time is given: that version has its commits, and going back from it would otherwise do nothing.

## What is left

- With `journal_mode=MEMORY` or `OFF`, a program that dies in a transaction leaves a torn version, as on a plain disk. One that takes no POSIX locks shows no transactions.
- A kill may leave a super-journal in the folder.
- An upgrade from format 1 or 2 may leave a device's older state as a spare conflict copy. From format 2 with history off it also left `fragments` beside the whole database.
- The structural check cannot tell two databases of one shape apart. A log that SQLite wrote here, or that one process copied with its database, is never folded into another.
  Any other that fits is, as on a plain disk, and history has the database without it.
- A version from before the upgrade is not rolled back by its hot journal, unless that is restored after it.
- An encrypted database takes a copied log of another of its versions, or any that lacks the first page, as on a plain disk.

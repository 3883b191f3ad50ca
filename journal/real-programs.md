# Real programs on two mounts

## The question

The simulators drive package `files`, and have no processes, reads or open files. Do real programs keep their data on the mount, with two devices at work and faults between?

## What ran

Devices and a personal hub ran in network namespaces, at a load of 85 to 290 on 27 cores. Nine workloads ran at once: git with `gc` and `repack`, Mercurial, SQLite with a WAL and with a journal, LevelDB,
borg, vim, LibreOffice Writer, and rsync with `--link-dest` and `--inplace`. Each step stored bytes that follow from its name, and counted once its program had confirmed it.

A round drew a mode (by turns, together, partitioned, in shifts through the depot, or shifts with one device cut off) and a fault (none, a kill, a stop, a restored home, or an eviction and a new join).
Three runs had a cache of 8 MB and a third device. After each round the devices' trees had to be equal, each side of a conflict had to pass its program's check, and every confirmed step had to be in one of them.
Conflicts were then settled, git's and Mercurial's as the manual says, and all was checked again. That came to about 140 rounds, most on builds with only some of the fixes.

Three narrower rigs followed: git alone on both devices; two vims saving one file within 100 ms, under `strace`; and all 196 interleavings of two editors' calls, with a sync between steps.

## What it found

Each fix has a Go test that failed without it.

| Fault | Cause | Fix |
|---|---|---|
| `hg verify` failed after a kill | The journal is new and stays open, so the appends that it covers were saved first. It was recovered outside `.hg`, and never reached a peer. | The table of units names their logs. One is saved before any file that its writer closes later. |
| LevelDB lacked confirmed writes after a kill | A new log's draft, or an early one, went beside the unit. | A log's draft takes its name. |
| A draft entered a state that the other device had gone on to. Found by reading. | Only the file's own base was compared. | A draft records its unit's *footing*: the last change by another device. |
| vim replaced an edit | It copies the file to `f~` first, which counted as reading it. | A second read does not count while the process has a backup open. |
| The same, if the file had been empty | An empty name has the sum of an empty file, so a move to `f~` brought the editor's sighting up to date. | They are told apart. |
| The same, over an unread `f~` | Sparing that backup excused everyone who knew the moved file. | Moving an unread version changes no sighting. |
| The same, at 4 to 7 of 400 aimed saves | The edit arrived between the judging and the move or deletion. | The change is conditional on the judged bytes, and is repeated. |
| An editor deleted its own save | The save followed the other's move to `f~`. | It does not follow there. If the move crosses it, the deletion leaves a conflict copy. |
| A copy of `.git` held one `tmp_obj` file, in 3 of 176 repositories | `copyMissed` took the heir to be level, and then paused while git went on. | It looks again. Then none of 88. |
| `git fsck` found commits missing, once | Probably the other side took the name under `git gc`, which has no lock. The swap was reproduced, but not the damage. | A git that has opened `HEAD` keeps the unit's name until it ends. |

The two vims lost a line in 9 of 520 files after the first fixes for editors, in 11 of 610 after the next two, in 4 of 450, and at last in none of 660.
SQLite, LibreOffice, rsync and borg lost nothing.

## Options not taken

| Option | Why not |
|---|---|
| Recover a unit's drafts before meeting anyone | The crashed side would be the latest, and take the name from days of work elsewhere. |
| Give every owned file's draft its name | A stray `tmp_obj` would make a conflict, and only logs are read after a crash. |
| Count no read in the last second before a save | A program that reads, changes and writes would get a copy after each edit elsewhere. |

## Wrong guesses

- The first reports against vim could not be trusted: `vim -es` exits 0 when it declines to write, and `BufWritePost` runs after a failed write too. The traces then showed real losses.
- The 196 interleavings, tried late, all passed while real vims still lost lines.
- A sweep of delays never hit the gap before a move. A delay that homes in on it does.
- borg's "losses" came while settling. It refuses a repository that is older than its cache, and the rig took that for an empty list. Open a conflict copy with another `BORG_BASE_DIR`.

## What is left

- After a unit's conflict came by way of the depot, `conflicts` listed none to four of eight repositories while the other side's author was off. In five traced runs, each copy that `copyParked` put off was put off by `lacksFiles`.
  A parcel skips the contents that were replaced before it was sealed. That opens a gap, and a gap in a fork closes badly, so the state is left for its author to copy. `conflicts` lists only copies. It could also list the forks that are parked.
  The same runs showed [an empty file that was never deposited](bugs/empty-file-never-deposited.md), which is fixed.
- After an eviction and a join, LevelDB's last unsynced writes are in an `unfinished` log beside the store, and not in its conflict copy.
- A device can show another's Mercurial commit half made. `hg` then asks for `hg recover`, where waiting would do.
- Each seen once, with no loss: `EAGAIN` from `.git` just after a start, `ENOENT` for borg's new lock, and git's "Unable to write new index file". Both devices were at work in the unit.
- A plain stop once logged "no longer a member of its circle" for a file that was being closed.
- A backup under a name that does not end in `~`, `.bak`, `.old` or `.orig` still counts as a read, and so does any outside Linux.
- Not tried: power cuts, and devices of 0.2.1.

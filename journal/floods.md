# Floods from a member

## The problem

A change to a name read every version that claims it, and a change to a directory walked all its ancestors. Honest folders have a few of each.
A thief can sign any number, and each survivor then pays the square of that, with the lock held.

## Options

Only the last was built.

| Design | Trouble |
|---|---|
| Refuse past a limit | A survivor must take what another has, or they differ for good. A limit on a peer's own versions avoids that, but a thief can crowd a name so that an honest save is the one refused, and its chain is then stuck. |
| Show only the best few hundred | It converges, but a thief's versions hide the owner's, and each arrival still reads that many. |
| Slow a peer whose versions cost much | It covers every kind. But cleaning up costs what the flood did, so the owner's undo would be slowed as the thief was. |
| Put the work off, and do it in one pass | Chosen. |

## What was built

- Changes to a file, directory or name with 512 versions wait in a backlog. One pass makes them all, and the device then rests for 200 µs
  for each version that it went through. So a flood takes a bounded share of its time. The user's own change is shown at once.
- Directories are in a link-cut tree, which finds a cycle and its lowest member in logarithmic time.
- Counting is given up in a directory over 4,096 deep or merged with over 64 others, and once merging has counted four times the folder. The
  next pass counts everything afresh.

`TestWildVersionsInAnyOrder` and its kin run half their orders with a crowd of one or two, and require the same folder.

## Figures

`BenchmarkFloods` in `internal/replica` sends signed frames to a replica with a watcher. These are µs a version, from single runs on a busy
machine, before (at 8351801) and after.

| Flood | Before, 2,000 | Before, 8,000 | 2,000 | 8,000 | 32,000 |
|---|---|---|---|---|---|
| Files of one name | 992 | 2,827 | 251 | 84 | 51 |
| Versions of one file | 2,095 | 10,685 | 400 | 114 | 86 |
| Versions of one directory | 485 | 1,205 | 64 | 45 | 41 |
| Directories of one name | 108 | 294 | 92 | 70 | 38 |
| Merges of a large directory | 13,801 | not done in 15 minutes | 189 | 143 | 118 |
| Deep directories | 100 | 311 | 136 | 168 | 61 |
| Moves of deep directories | 96 | 83 | 103 | 128 | 51 |
| Echoes of one version | | | 428 | 126 | 120 |
| Carriers of one version | | | 3,531 | 929 | 465 |

Undoing 16,000 takes 0.5 to 1.1 s for the floods of one name, and 2.8 s for the deep directories.

## Wrong guesses

- Moves of deep directories were expected to be quadratic, and this flood of them was not: each move cuts the chain short.
- A snapshot settled the backlog too, so the cost was still quadratic, by a smaller factor. It now waits for the rest to end.
- Carriers of one line share a copy's tag, and the *n*th tried *n* names. 8,000 were not done in nine minutes.
- A version in a row that is yet to be changed can expire, and is then counted out differently than it was counted in. The random orders found that.
- They also found an older fault: pruning a deleted directory that a broken cycle ran through left the cycle's breaker in the root.

## What is left

- One pass holds the lock for about 40 µs a version, so an eviction can wait over a second behind a crowd of 32,000.
- Looking up one conflict copy names them all, so a program that looks up each of a crowd takes quadratic time.
- Each new chain is inserted in sorted lists. With a chain for each version, one costs 27 µs at 8,000 and 49 µs at 32,000.
- Each cut scans its line's carriers. A flood of those was not measured.

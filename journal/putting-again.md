# Putting a tree again

A second `put` of an unchanged tree made no versions, but read, sent and hashed every byte. The goal was twice the time of `rsync`.

| 20,000 files, in seconds | 0.3.1 | Now | `rsync -a` |
|---|---|---|---|
| 82 MB | 1.44, 1.32, 1.29 | 0.23, 0.26, 0.30 | 0.16 to 0.18 |
| 1.9 GB | 2.43, 2.16, 2.20 | 0.28, 0.31, 0.30 | 0.16 to 0.18 |

Those files were in the page cache. From a cold disk the old way took as long as reading them.

## What counts as unchanged

`rsync` goes by size and modification time. A tag editor keeps both, and `put` would then say "synced" of bytes that it had never read. So a file's *stamp* also has its inode and change time, which no program can set.

| A change that would keep the stamp | So there is no stamp |
|---|---|
| One within the same tick of the clock | For a file that has changed in the last 40 ms, or a second more on a disk that counts seconds |
| A store to a mapped page that is already dirty | While any program has the file open for writing. A read lease, taken and given back at once, tells that. It needs the file's owner or root. |
| Any, on FAT, a network disk, tmpfs or an overlay | But on ext4, XFS, Btrfs, F2FS and ZFS. Only the first was tested. macOS and Windows have none yet. |
| A commit in SQLite's log | For a file that has a log's name beside it, then or now |

Waiting a minute, until the kernel has cleaned dirty pages, was considered in place of the lease. That is a guess at a setting.

The device notes a digest of the stamp together with the state that it was put in. So a `get`, or an older release, voids the note without knowing of it.

## Who decides

| Option | Outcome |
|---|---|
| Send each item with its stamp and no body | Not built. It keeps one path, but tar headers and the merge are most of a small file's cost, and a refusal needs a second try. |
| Ask first, about 128 files at a time | Chosen (c0b1b23a). A file is left out only if the folder has that very file in the noted state, with its content, at the level that the `put` waits for. All else takes the old path. |

Units, rules and ignored files are always read. A unit is saved whole, and an ignored file counts differently in the result.

| 10,000 files, on a busy machine | Seconds |
|---|---|
| Each question asked by the first worker to need it | 0.50 to 0.56 |
| Long ones asked as the scan comes to them | 0.33 to 0.39 |
| And the command collects garbage less often (ab3697d5) | 0.25 to 0.34 |

The lease and the check of the disk are 9% of the command's CPU in a first `put`.

## The first put

20,000 small files reach a second device in 0.95, 1.06 and 1.25 s, against 1.57, 1.42 and 2.13 in 0.3.1, and 1.15 to 1.53 for `cp -r` and `sync`. That is where [the one path for chunks](one-chunk-path.md) left it.
The goal of 30 times Syncthing's speed means about 0.55 s, by its earlier 14 to 18 s. **It is missed.**

The stages overlap, and the longest is what the author does under its lock: planning, sealing envelopes and entering them in the index is 23% of its CPU, and sending and receipts about 6% more. That is about 30 µs a file, or 0.6 s. So the goal is at the roofline of one lock, even if nothing ever waited.
Reading the tar stream takes 15 µs a file, and writing it and the peer's intake about 9 each. These are scaled from profiles of a busy machine.

## Every command, in a folder that is lived in

`wide-lived` adds 17 rules, ignored files, a hub and a device with a cache. These are single runs, in milliseconds. The last column is from a machine with a load of 100, before `get` was changed.

| | 20,000, 0.3.1 | 20,000, now | 200,000, busy |
|---|---|---|---|
| `status`, `cat`, `history`, a change to one file, `mv` of the tree | 14 to 29 | 13 to 20 | 22 to 49 |
| The pages, but for the next | 1 to 2 | 1 to 2 | 2 to 5 |
| The page of deleted files; a search | 88; 113 | 81; 90 | 1,338; 1,618 |
| `pin` of 100 files, on the cache | 152 | 120 | 1,715 |
| `ls -R` | 293 | 247 | 3,615 |
| `put`; again | 2,713; 2,047 | 1,388; 258 | 64,157; 8,556 |
| `rm -r`; `restore` of that | 953; 3,209 | 917; 2,623 | 25,256; 70,399 |
| A new device, after those | 3,144 | 2,812 | 87,616 |
| `get`; `export` | 3,934; 9,801 | 7,835; 8,928 | 104,545; 122,629 |

`get` and `export` were the worst. Each file is synced before it gets its name, and eight writers waited for that. Now 64 do, of which eight write bytes at once (87dea239).
The survey's `get` came out slower, but that of 0.3.1 was the first on its disk. Once a large tree has been deleted there, 20,000 files take 8.7 to 17.8 s with 8 writers and 8.2 to 16.1 with 64, mostly in the kernel, and about half again as much CPU with 64.
That disk is ext4 with no journal, which may be avoiding the inodes that it has just freed. `cp`, which syncs no file, is not slowed. With nothing of the kind deleted, in turn:

| `get` of 10,000 files, in seconds | 8 writers | 64, and fewer collections | `cp -r` and `sync` |
|---|---|---|---|
| ext4 with no journal | 1.95, 1.88, 2.00 | 1.31, 1.28, 1.28 | 0.45 to 0.54 |
| ext4 with one, on a loop device | 3.34, 3.53, 3.61 | 1.66, 1.68, 1.74 | 0.91 to 1.13 |

One `syncfs` before the renames might close the rest of the gap. It would also wait for every other program's writes.

Three small things still cost as much as the folder is large: the page of deleted files and a search walk all of it, and each `pin` sorts every version again. All work in steps, and hold up nothing else.

## Doing without the lease

A lease makes another program's `open` for writing with `O_NONBLOCK` fail, if that falls between two system calls of `put`. No way without it was found that is as safe.

| Option | Why not |
|---|---|
| Write the file's dirty pages out before reading it | The next store to a mapping then moves the change time. But a `write` moves that time as it begins, and may go on for seconds. On ext4, `put` can read beside it, and would stamp bytes that are about to change. In a trial, the last byte of a 400 MB write changed over 40 ms after the time had, which then stayed. |
| Look through `/proc` for writers | It misses other users' programs and other namespaces, and costs more than reading a small file. |
| No stamps | Every `put` reads every byte again. |

A refused `open` tells its program so. A wrong stamp leaves an edit unsent under "synced". So the lease stays.

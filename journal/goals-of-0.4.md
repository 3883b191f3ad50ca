# The goals of 0.4.0

The round set four tables of goals. This is every row, with where it ended. [The performance page](../docs/performance.md) has the commands and the hardware.
A figure is the range of three runs of 10ed7979 unless it names another commit. A name in code is a row of `lockbox-lab bench`, or a workload if it ends in `.json`.

## The depot carries real work

These are of 3ebe9e84, with seeds 1 and 2 for the days, and one run of each other row.

| Row | Goal | Figure | Benchmark | |
|---|---|---|---|---|
| Saves at the next sitting, below the best | 2 points | Office 0; research 0 to 0.5; films 0.8 to 2.2; photos 8 to 11 | `days-*` | **Missed** for photos, and in one seed for films |
| Small saves there | All | All | `days-*` | Met |
| A file, or an import, of three quotas | 4 sittings | 4; 4 | `room-file`, `room-import` | Met |
| Bytes sent over new bytes | 1.2 | 0.99 to 1.16 on two devices; 2.8 to 3.1 on three | `days-*` | **Missed** on three |
| A small change, saved by renaming | The changed chunks | 5.5 kB of 3 MiB | `room-rename` | Met |
| With a member long away: a start's download; the hub's book | 100 kB; 200 kB | 26 kB; 463 kB | `room-away` | Met; **missed** |
| A new third device | Lists all once a member has been on; pins and failed reads first | Lists at its second sitting; one sitting more for those | `room-third` | **Missed** by a sitting; met |

[The days](depot-days.md#the-misses) have the cause of each miss.

## The depot is as fast as the link

A pair is for round trips of 30 and 150 ms.

| Row | Goal | Figure | Benchmark | |
|---|---|---|---|---|
| 66 kB, 1 MB and 20 MB to deposited, over the floor | 1.3 | 1.19 to 1.23; 1.05. 1.19 to 1.21; 1.09 to 1.10. 1.16 to 1.19; 1.27 to 1.35 | `path-depot-save` | Met in 17 of 18 |
| Waking or starting to the newest file | 3 round trips | 1.7 to 2.1 | `path-depot-wake` | Met |
| To all of 1,000 small files | 4 round trips, and 1.3 times their bytes | 3.9 to 4.5 | `path-depot-wake` | **Missed** in 4 of 6 |
| The link's share in wakings of 3 s | 70% | 44 to 58%, or 29 to 50% if killed | `path-depot-naps` | **Missed** |
| Until another hub, if killed | 1 s | 0.22 to 0.36; 0.45 to 0.54 | `path-depot-lost` | Met |
| If cut off, while saving | 1 s | 0.65 to 0.69; 1.25 | The same | Met; **missed** |
| If cut off, idle | 1 s | 2.4 to 3.0; 2.7 to 3.3 | The same | **Missed** |
| Save to deposited while a region's hubs are lost, over the floor | 2, at the p99 | The worst of 40: 5 to 19; 5 to 13 | The same | **Missed** |
| Saves that are there, below the best without `recover` | 0.2 points | 0.4, in one run of 013de50e | `two-shores.json` | **Missed** |
| Small saves during a refill, p99 over the floor's | 2 | 10 to 21, at c2625e70 | `refills.json` | **Missed** |
| In brief meetings; as backlogs return | 1.3 | 1.8 to 2.1; 3.2 to 5.5, at c2625e70 | `brief-meetings.json`, `backlogs.json` | **Missed** |
| A small save to readable beside large files, at worst | 1 s | 3.7 to 4.4, at f40b815c | `both-ways.json` | **Missed** |
| QUIC's CPU for a byte, over TCP's | 2 | 6.2 to 6.6, at c2625e70 | `BenchmarkCarriers` | **Missed** |

The causes are in [the depot's transport](depot-transport.md#what-stands-in-the-way), [a lost region](a-lost-region.md) and [busy links](busy-links.md).

## The device is at the hardware's limit

| Row | Goal | Figure | Benchmark | |
|---|---|---|---|---|
| 20,000 small files, times Syncthing's speed | 30 | 17.3, 20.1, 15.8 | `small` | **Missed** |
| Four files of 1 GiB | 2.5 | 1.47, 1.31, 1.27 | `large` | **Missed** |
| 2 GB of mixed files | 7 | 4.6, 4.4, 4.8 | `mixed` | **Missed** |
| `cp -r`, over gocryptfs's time | 0.8 | 1.47, 1.51, 1.51 | `bench-mount` | **Missed** |
| `rm -r` | 0.6 | 1.19, 1.03, 1.06 | The same | **Missed** |
| Writing and syncing 1 GiB | 0.4 | 0.59, 0.56, 0.59 | The same | **Missed** |
| A large file that is copied onto the mount | Written once, and sent as it is written | The disk gets it once. It is synced 0.14 to 0.25 s after `cp` ends. | The same, for the sending | Met, but for a new file's first two seconds |
| The disk that a download or a slow export needs | 1.1 times | Under 1.1, [with exceptions](bugs/download-needs-twice-its-size.md) | **None:** a test bounds it | Met for a large file that is written in runs |
| Another file's read while 100,000 entries are listed | 20 ms | 16, 13, 17 | `bench-mount` | Met |
| An unchanged `put`, over `rsync`'s time | 2 | 1.3 to 1.7 | `again` | Met |

The causes are in [one path for chunks](one-chunk-path.md#where-the-time-goes) and [the mount and its floor](the-mount-and-its-floor.md).

## Rescue

| Row | Goal | Figure | Benchmark | |
|---|---|---|---|---|
| From the approval to the whole listing | 10 s | 7.4, 5.4, 7.5 | `path-rescue` | Met |
| Until yesterday's document opens | 1 s more | 11, 3 and 3 ms | The same | Met |
| What a standby adds to a save's wait, and to a waking | Nothing measurable | −0.4 to 0.3 ms; −2 to 3 ms | The same | Met |
| And to uploads, beyond the content that is kept | A tenth | 1.0 to 1.4% for saves; 13.4 to 13.5% for an import | The same | Met; **missed** |

The import's files have 4 KiB, and [the inventory has each envelope again](inventories.md#what-it-takes), which is about 650 bytes a file.

# The goals of 0.4.0

The round set four tables of goals. This is every row, with where it ended. [The performance page](../docs/performance.md) has the commands and the hardware.
A figure is the range of three runs of 10ed7979 unless it names another commit. A name in code is a row of `lockbox-lab bench`, or a workload if it ends in `.json`.
The `path-` rows, the days and the workloads ran several at a time on one machine. 0.3.1's days for seeds 1 and 2 are from [an earlier sitting](figures-of-0.3.md#a-depot-that-is-short-of-room).

## The depot carries real work

These are of d7052717, and the days have seeds 1, 2 and 3.

| Row | Goal | Figure | Benchmark | |
|---|---|---|---|---|
| Saves at the next sitting, below the best | 2 points | Office 0; research 0 to 0.6; films 2.2, 0, 0; photos 11, 9, 26 | `days-*` | **Missed** for photos, and in one seed for films |
| Small saves there | All | All, but for photos: 100, 93 and 100%. Seed 3 again, at 4cb2341a: 83, 91 and 100%. | `days-*` | **Missed** for photos |
| A file, or an import, of three quotas | 4 sittings | 4; 4, in each run | `room-file`, `room-import` | Met |
| Bytes sent over new bytes | 1.2 | Office 0.99; films 1.10, 1.18, 1.26; photos 1.39, 1.35, 1.50; research 3.4, 2.8, 1.8 | `days-*` | **Missed,** but for the office and two seeds of films |
| A small change, saved by renaming | The changed chunks | 7.3 to 7.5 kB of 3 MiB | `room-rename` | Met |
| With a member long away: a start's download; the hub's book | 100 kB; 200 kB | 26 kB; 463 kB, in one run of 3ebe9e84 | `room-away` | Met; **missed** |
| A new third device | Lists all once a member has been on; pins and failed reads first | Lists at its second sitting; one sitting more for those | `room-third` | **Missed** by a sitting; met |

The roofline is an ideal depot, which the benchmark works out. [The days](depot-days.md#the-misses) have the causes for photos and films in seeds 1 and 2, for three devices, for the book and for a new device. The rest is new:

- **Photos send more since rescues are on by default.** With `admin policy --standby=off`, the three seeds send 1.10, 1.13 and 1.09 times, as they did before. The share that is there does not change.
- **Seed 3 had never been played, and is not explained.** Its 26 points and its late small saves are no regression: 3ebe9e84 had 55 to 60% of saves and 88 to 100% of small ones, in three runs. They remain with rescues off.
  Every photo came in the end. A small save may follow its program's photos, which would fit, but none was traced.
- **Films' 1.26 is not explained** either. It is 1.24 with rescues off.
- In seed 1, two films and one data set had yet to come after six more rounds. The data set was not traced.
- `room-away` was not measured again. It waits ten minutes by design, and each try was given less.
- Three runs of seed 3 failed, as a temporary file that had been listed did not open. The benchmark now lists again, and fails if the file is still there. Six runs of photos then passed, so its rename had probably come meanwhile.

## The depot is as fast as the link

A pair is for round trips of 30 and 150 ms.

| Row | Goal | Figure | Benchmark | |
|---|---|---|---|---|
| 66 kB to deposited, over the floor | 1.3 | 1.19 to 1.23; 1.05 | `path-depot-save` | Met |
| 1 MB | 1.3 | 1.19 to 1.21; 1.09 to 1.10 | The same | Met |
| 20 MB | 1.3 | 1.16 to 1.19; 1.27, 1.35, 1.28 | The same | Met, but for one run |
| Waking or starting to the newest file | 3 round trips | 1.7 to 2.1 | `path-depot-wake` | Met |
| To all of 1,000 small files | 4 round trips, and 1.3 times their bytes: 0.55; 1.03 s | 3.9 to 4.5 trips: 0.60 to 0.72; 1.07 to 1.23 s | `path-depot-wake` | **Missed** |
| The link's share in wakings of 3 s | 70% | 44 to 58%, or 29 to 50% if killed | `path-depot-naps` | **Missed** |
| Until another hub, if killed | 1 s | 0.22 to 0.36; 0.45 to 0.54 | `path-depot-lost` | Met |
| If cut off, while saving | 1 s | 0.65 to 0.69; 1.25 | The same | Met; **missed** |
| If cut off, idle | 1 s | 2.4 to 3.0; 2.7 to 3.3 | The same | **Missed** |
| Save to deposited, p99 over the floor's, while a region's hubs are lost | 2 | 26, 20, 19 over a whole run, at d7052717. The worst of 40 as one hub goes: 5 to 19; 5 to 13. | `two-shores.json`, `path-depot-lost` | **Missed** |
| Saves that are there, below the best without `recover` | 0.2 points | 1.0, 0.6, 0.4, at d7052717. A tenth of the fleet: 0.05, in one run of d774bfb9. | `two-shores.json`, `three-regions.json` | **Missed;** met |
| Small saves during a refill, p99 over the floor's | 2 | 18.5, 11.0, 9.8, at 4cb2341a | `refills.json` | **Missed** |
| In brief meetings; as backlogs return | 1.3 | 1.8, 2.0, 1.9; 3.0, 2.9, 3.5, at 4cb2341a | `brief-meetings.json`, `backlogs.json` | **Missed** |
| A small save to readable beside large files, at worst | 1 s | 1.1, 1.3, 2.9, with a p99 of 0.55 to 0.67, at 4cb2341a | `both-ways.json` | **Missed** |
| QUIC's CPU for a byte, over TCP's | 2 | 6.9, 5.9, 7.3, at d7052717 | `BenchmarkCarriers` | **Missed** |

| Miss | The roofline, and what stands in the way |
|---|---|
| 20 MB at 150 ms | One run was 4% over its goal. **It was not traced.** |
| 1,000 files | The floor is 0.39; 0.63 s. [Content beyond 256 KiB comes a trip later](depot-transport.md#what-stands-in-the-way). **The rest is not profiled.** |
| Wakings | [Three round trips come before the first chunk](depot-transport.md#what-stands-in-the-way), which leaves 77%. Asking about a large file, a dip to measure the path, and a rate that a kill forgets take most of the rest. |
| A hub that is cut off | [It takes three round trips to be sure and two to move](a-lost-region.md#the-causes). An idle device hears its hub only every 2 s. |
| A save as a hub is lost | [Five times the floor is the least](depot-transport.md#what-stands-in-the-way) without a second connection. **The p99 of `two-shores`, at 2.9 to 3.8 s, is not traced save by save,** and no figure is for the outage alone. |
| Saves that are there | Of 22,440 in the three runs, 83 were not deposited, 57 had an author with no depot, and 10 were not collected. **Why is not traced.** |
| Refills | [A save that first reads what only the sleeper has](busy-links.md#a-refill-from-one-sleepy-member) can take 9.7 times the floor. That is again the commonest cause. **The run at 18.5 is beyond it, and not traced.** |
| Brief meetings and backlogs | [Greeting is a round trip more](busy-links.md#brief-meetings-and-backlogs), so twice the floor is the least. A backlog's headers go with the first note. |
| Beside large files | [Two cases are left open](busy-links.md#left-open), and one waits up to 3 s. **These runs' worst saves were not traced to them.** |
| QUIC | [With no system calls it would still be four times TCP](busy-links.md#quics-cpu). |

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

| Miss | The roofline, and what stands in the way |
|---|---|
| Small files | The goal is 0.65 s, which is half of one bare `cp -r` and `sync`. The 4.8 to 6.0 s of CPU are 0.60 to 0.75 s on eight full cores, and the row keeps about five busy. The first whole product used 3.4 to 4.6 s, and took 0.66 to 0.91. **What has been added since is not profiled.** |
| Large files | The goal is 2.7 s. The 27 to 31 s of CPU alone are 3.4 to 3.9 s, where the stages' roofline is 19 s of CPU, and [one TLS stream needs 3 s](one-chunk-path.md#where-the-time-goes). |
| Mixed files | The goal is 2.5 s, and one bare copy takes 3.2 to 3.4. The row is at 1.1 to 1.2 times that. |
| `cp -r`, `rm -r` | [FUSE's floor is 210 µs a file](the-mount-and-its-floor.md#a-small-file), and the mount's own work would have to fall from 340 µs to 110. A deletion takes 300 µs, for a goal of 180. Both profiles are flat. |
| A large write | [With no draft at all it is 0.35 to 0.42](the-mount-and-its-floor.md#a-large-file), and the draft is what keeps a write through a kill. |

The last day's fixes did not move the first three rows. These took turns on a quiet machine:

| Seconds | 10ed7979 | 066926c6 |
|---|---|---|
| `small` | 1.04, 1.21, 1.13 | 1.10, 1.07, 1.07 |
| `mixed` | 3.87, 3.86, 3.89 | 3.75, 3.67, 3.70 |
| `large` | 4.80, 5.19, 4.94 | 5.51, 4.75, 4.75 |

Three runs of 4cb2341a, between those two, were slower: 1.2 to 2.1, 4.9 to 6.1 and 5.0 to 6.0 s. Their host kept the machine waiting for 13 s of CPU or more in each.

A cold read of 1 GiB is no row of those tables. It is at 0.51 to 0.59 of gocryptfs's time, for the benchmark's own goal of 0.5, and was not profiled.
The first whole product's mount could not be timed: after `cp -r`, today's benchmark finds none of the files on the device.

## Rescue

| Row | Goal | Figure | Benchmark | |
|---|---|---|---|---|
| From the approval to the whole listing | 10 s | 7.4, 5.4, 7.5 | `path-rescue` | Met |
| Until yesterday's document opens | 1 s more | 11, 3 and 3 ms | The same | Met |
| What a standby adds to a save's wait, and to a waking | Nothing measurable | −0.4 to 0.3 ms; −2 to 3 ms | The same | Met |
| And to uploads, beyond the content that is kept | A tenth | 1.0 to 1.4% for saves; 13.4 to 13.5% for an import | The same | Met; **missed** |

The import's files have 4 KiB, and [the inventory has each envelope again](inventories.md#what-it-takes), which is about 650 bytes a file.

# The figures of 0.1.0 and 0.1.1

This was the performance page of 0.1.1 (eefbbbe), so "today" below is that release. It mixes over twenty commits, which is why [one command](figures-of-0.3.md)
replaced it. It is kept for what that command does not measure: hubs alone, upgrading, every command, content, unlocking and reads on demand.

![Lockbox beside tuned Syncthing](images/performance.svg)

Today's program stores and sends *format 2*. *The release* is 0.1.0 (a2ab180), which used format 1, and *the baseline* is 6538f8b, the first whole product.
Not everything has been measured again since:

| Figures of | Sections |
|---|---|
| Format 2, at the commit that each names | One save, Networks, the first table of Transfers, Evicting and idling, A million files, Five years, Upgrading, Every command, the first table of The mount, An office day, The whole fleet, Many hubs, Files on demand |
| Builds made while format 2 was being written | Content, Unlocking, `npm ci` on the mount, and the bytes sent for an edit |
| Release 0.1.0, or a commit shortly before it | Four devices and 30 GB in Transfers, Heavy folders and idle CPU, the plot of fleet sizes, Raising the rate, One hub |

Unless a section says otherwise, the machine is a 32-core AMD EPYC virtual machine with ext4 and nothing else running. Devices are separate
processes on loopback with default settings, and share one disk. Every byte is checked. Syncthing is 1.30.0, or 2.0.15 for large files, tuned,
with fsync on. [Benchmarks](../docs/testing.md) describes each row and the floors.

```sh
CGO_ENABLED=0 go build -o bin/ ./cmd/...
bin/lockbox-lab bench --lockbox bin/lockbox --syncthing SYNCTHING_1 --syncthing-large SYNCTHING_2
```

## One save

From the `PUT` of 4 KiB until two devices have it on disk. The baseline, the release and 3220feb ran in turn, three times each, and every run is shown.
The idle saves ran with `--scale 0.12`, which is 24 and 120 saves, and the rest with `--scale 0.5`. The baseline was left out of the import and the transfer.

| ms | Lockbox | Release | Baseline | Floor | Goal | |
|---|---|---|---|---|---|---|
| 300 ms apart, p50 | 2.77, 2.70, 2.37 | 2.71, 2.71, 2.48 | 2.68, 2.48, 2.75 | 0.77 to 0.93 | 1.5 times the floor | **missed** (3.1) |
| 300 ms apart, the worst | 7.66, 6.07, 6.01 | 5.16, 5.53, 5.90 | 4.95, 4.54, 6.12 | 1.0 to 1.8 | | |
| 5 ms apart, p50 | 2.25, 2.18, 2.11 | 2.05, 2.19, 1.80 | 1.98, 2.10, 2.03 | 0.49 to 0.63 | | |
| 5 ms apart, p99 | 3.08, 3.26, 2.96 | 3.55, 2.87, 2.81 | 3.34, 3.88, 3.08 | 0.8 to 1.1 | | |
| p99 during an import of 10,000 files | 9.32, 9.75, 9.44 | 26.6, 26.4, 26.5 | | | 8 | **missed** |
| p99 during a 2 GiB transfer | 17.8, 15.3, 18.9 | 18.7, 13.9, 15.1 | | | 8 | **missed** |
| p99 during an eviction | 9.69, 12.5, 13.0 | 26.0, 29.9, 29.4 | 24.3, 24.4, 21.7 | | 8 | **missed** |
| p99 during a join | 7.84, 9.05, 8.95 | 22.5, 20.9, 20.2 | 19.1, 19.9, 14.6 | | 8 | **missed** twice |

[The journal](rooflines.md) has the profiles and the limits.

## Networks

These are [the `path-` rows](../docs/testing.md#rows), on a link that acts on packets, with CUBIC as the kernel's congestion control.

    bin/lockbox-lab bench --lockbox bin/lockbox --syncthing SYNCTHING_1 path-save path-transfer path-crowd path-drop path-vanish path-heal path-relay

They are of c5f0fd4. Each of the three runs had an idle virtual machine with a disk to itself, of 6 cores for the single saves and 4 for the rest. Every run is shown.
A *busy* machine, with a load of 50 to 300 on its 32 cores, delays the devices and the link alike: [the journal](transport.md#on-a-busy-machine) has such runs.

### A save after a second's quiet

Each figure is the p90 in ms of 40 saves, or of as many as fit in 75 s. All 14 cases run at once. The goal is 1.3 times the floor, or twice with loss. Syncthing's is the best of the same three
runs, over TCP or QUIC. The release ran afterwards on the same machines.

| Save, round trip, Mbit/s | Loss | Floor | Lockbox | Release | Syncthing | |
|---|---|---|---|---|---|---|
| 4 kB, 30 ms, 100 | | 30 | 37, 37, 37 | 34, 42, 38 | 55 | met |
| | 1% | | 37, 37, 38 | 34, 45, 69 | 56 | met |
| 66 kB, 30 ms, 100 | | 35 | 44, 43, 43 | 98, 112, 104 | 70 | met |
| | 1% | | 44, 44, 43 | 188, 273, 264 | 156 | met |
| 450 kB, 30 ms, 100 | | 66 | 78, 76, 76 | 203, 185, 175 | 99 | met |
| | 1% | | 79, 80, 80 | 1,333, 1,420, 1,282 | 857 | met |
| 600 kB, 35 ms, 30 | | 195 | 215, 213, 215 | 442, 271, 324 | 235 | met |
| | 1% | | 230, 229, 230 | 2,050, 2,014, 2,191 | 1,302 | met |
| 1 MiB, 10 ms, 500 | | 27 | 39, 38, 36 | 72, 155, 136 | 48 | **missed** (1.35 to 1.44) |
| | 1% | | 52, 44, 38 | 917, 1,021, 977 | 640 | met |
| 1 MiB, 150 ms, 500 | | 167 | 179, 179, 179 | 618, 634, 632 | 301 | met |
| | 1% | | 185, 184, 179 | 9,750, 11,775, 9,836 | 7,889 | met |
| 200 kB, 150 ms, 5 | | 470 | 520, 519, 514 | 934, 884, 921 | 631 | met |
| | 1% | | 531, 531, 533 | 2,550, 2,354, 2,956 | 1,814 | met |

### Transfers, crowds, faults and relays

The link is 100 Mbit/s with a 30 ms round trip, or 50 Mbit/s beside a download. A relayed save has that round trip on each leg. The rows for a vanished peer, a partition and the relay
ran side by side, for both programs at once, as did the two beside a download.

| | Goal | Lockbox | Release | |
|---|---|---|---|---|
| A transfer's share of the link at 1% loss, % | 80 | 94, 94, 94 | 3, 5, 4 | met |
| A 4 KiB save meanwhile, p90, ms | | 45, 43, 44 | 134, 103, 123 | |
| Its share with no loss and 250 ms of buffer, % | 80 | 95, 95, 95 | 95, 95, 95 | met |
| A 4 KiB save meanwhile, p90, ms | | 44, 44, 44 | 46, 45, 45 | |
| Its share beside a CUBIC download, 15 ms of buffer, % | 25 to 60 | 45, 36, 48 | 30, 35, 34 | met |
| The same, 50 ms | 25 to 60 | 39, 45, 47 | 21, 22, 26 | met |
| The same, 200 ms | 25 to 60 | 38, 49, 42 | 16, 13, 12 | met |
| A 4 KiB save 2 s after a tenfold drop in rate, p90, ms | 67 | 50, 49, 48 | 92, 59, 53 | met |
| A save as the quickest peer vanishes, 66 kB, p90, ms | 95 | 86, 81, 82 | 559, 547, 534 | met |
| The same, 450 kB | 126 | 121, 116, 116 | 1,385, 1,380, 1,398 | met |
| The end of a silent partition to one log, worst of five, ms | 1,000 | 300, 280, 266 | 936, 1,488, 1,214 | met |
| A relayed save, 4 kB, p90, ms | 78 | 75, 74, 71 | 72, 69, 77 | met |
| The same, 66 kB | 85 | 78, 77, 77 | 168, 165, 161 | met |
| The same, 450 kB | 125 | 126, 118, 116 | 238, 214, 212 | **missed** once |

The journal has the limits of [the transport](transport.md#what-stops-it) and of [the relay](relay.md#slow-start-on-both-legs).

## Transfers

The baseline, the release, Lockbox and Syncthing ran in turn, three times each, and every run is shown. The baseline went first, on a cold machine.
Lockbox is 3220feb, or 10b6364 for the large files. The ratios are of medians.

| | Lockbox | Release | Baseline | Syncthing | Floor | Goal | |
|---|---|---|---|---|---|---|---|
| 20,000 files of 4 KiB to synced, s | 0.875, 0.779, 0.841 | 0.677, 0.660, 0.669 | 0.764, 0.797, 0.753 | 15.1, 13.5, 13.3 | 1.2 to 1.5 | 30 times better | **missed** (16) |
| 20,000 mixed files, 1.9 GB, s | 3.04, 2.84, 3.32 | 2.73, 2.58, 2.78 | 10.3, 4.14, 3.82 | 14.0, 16.2, 15.1 | 2.8 to 3.6 | 5 times better | **missed** twice (4.97) |
| Their peak memory, MiB | 164, 167, 168 | 173, 161, 185 | 469, 478, 455 | 131, 115, 130 | | at most 256 | met |
| Four files of 1 GiB, in tmpfs, s | 5.01, 5.02, 4.62 | 4.53, 4.74, 4.57 | 37.5, 10.4, 9.54 | 7.06, 7.11, 6.68 | 2.2 to 2.5 | 2 times better | **missed** (1.4) |
| Their CPU time, s | 38.8, 39.0, 36.7 | 36.3, 38.4, 37.1 | 67.3, 34.5, 30.6 | 31.7, 31.8, 29.2 | | 2 times better | **missed** (0.82) |
| Their peak memory, MiB | 139, 130, 129 | 137, 138, 136 | 162, 152, 155 | 114, 117, 104 | | at most 256 | met |

Lockbox is slower than the release by 26% for small files, 11% for mixed ones and 10% for large ones.
[The journal](rooflines.md#on-a-crowded-host) also has a series on a crowded host.

The first three rows below are one run of 62e5ba2, in the release's format, and were not measured again.
The next two are of a build between the formats, and the last two of format 2.

| | Lockbox | Syncthing | Floor | Goal | |
|---|---|---|---|---|---|
| 20,000 files of 4 KiB, on all of four devices | 0.794 s | 13.4 s | 1.03 s | 10 times better | met (16.9) |
| 20,000 files, 30 GB, in tmpfs | 34.4 s |  |  |  |  |
| Its peak memory | 248 MiB |  |  | at most 256 MiB | met |
| Sent for one byte changed in 256 MiB (43a0421) | 2.77 kB | 309 kB |  | at most 150 kB | met |
| Sent for one byte inserted (43a0421) | 2.16 kB | 217,377 kB |  | at most 150 kB | met |
| New device, 100 Mbit/s and 30 ms: share of the link that is content, mixed files (ab4269a, [busy machine](#networks)) | 84.7% |  |  | at least 90% | **missed** |
| The same, all files of 4 KiB | 73.2% |  |  | at least 90% | **missed** |

The link is 90% busy in both of the last two. Each file brings about 700 bytes besides its content.
[Large files](large-files.md) explains their misses.

## Evicting and idling

The folder has 20,000 files. The eviction is `bench rewrap`, among five devices, in three alternating runs of 483ad3c and the release.
Idle memory was measured apart from those runs.

| | Lockbox | Release | Goal | |
|---|---|---|---|---|
| Eviction to rewrapped on all, s | 0.186, 0.177, 0.159 | 0.239, 0.258, 0.205 | at most 1 | met |
| Most sent by a member meanwhile, kB | 3.58, 3.65, 3.62 | 3.23, 3.23, 3.23 | at most 100 | met |
| Idle memory, MiB | 32 to 34 | | at most 28 | **missed** |

## Heavy folders and idle CPU

These are one run of 62e5ba2, in the release's format, and were not measured again. Syncthing held 101 MiB when idle in that run.

| | Format 1 | Syncthing | Floor | Goal | |
|---|---|---|---|---|---|
| Eviction to rewrapped on all, 5 devices, 200,000 files | 1.34 s |  |  | at most 6 s | met |
| Start to current, after 100 changes in 200,000 files | 0.780 s |  |  | at most 1 s | met |
| Traffic for that | 580 kB |  | 307 kB |  |  |
| Idle CPU a minute, 20,000 files | 15.2 ms | 87.8 ms |  | 2 times better | met (5.8) |

## A million files

`bench million`: files of 200 bytes on three devices. Lockbox's column is one run of 71ac591. The release ran once, on a machine with
a load of 50 to 250 and with its homes in tmpfs, so compare its memory, disk and CPU, and not its waits. Memory is that of the hungriest device.

| | Lockbox | Release | Goal | |
|---|---|---|---|---|
| Memory 30 s after the import, MiB | 82.8 | 801 | 64 | **missed** |
| Start to the first synced save, s | 0.314 | 7.73 | 0.5 | met |
| Eviction to rewrapped, s | 5.22 | 13.8 | 4 | **missed** |
| Its CPU on all devices, s | 16.2 | 53.5 | | |
| Disk for each file beyond its content, bytes | 1,163 | 1,591 | 700 | **missed** |
| Peak memory of `rm -r`, MiB | 241 | 3,048 | 256 | met |
| Its wait, and its CPU, s | 35.0, 148 | 88.0, 267 | | |
| The import to all three, and its CPU, s | 61.2, 313 | 124, 264 | | |
| Its peak memory, MiB | 677 | 1,481 | | |
| A new device to all its content, and the CPU, s | 30.8, 106 | 44.3, 100 | | |
| A save's CPU on all devices: folder empty, full and emptied, ms | 4.1, 4.0, 4.3 | 5.3, 5.7, 6.5 | | |
| `status` of the full folder, ms | 0.65 | 0.23 | | |

[The journal](a-million-files.md) says where the memory and the bytes go.

## Five years

`go test ./internal/replica -run '^$' -bench Years -benchtime 1x -timeout 0` has eight devices restart daily and make 100 saves a day among 2,000 files, on a simulated clock.
That is 182,500 saves; the goal is set for two million, which has not been run. It allows twice the metadata of the versions that are kept, plus 2 MB. This is one run, of ebec70f's changes.

| At the end of year | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Metadata on one device, MB | 8.7 | 12.3 | 12.0 | 11.5 | 13.8 |
| Allowed, MB | 13.8 | 14.4 | 14.8 | 15.2 | 15.8 |
| Chains | 5,841 | 11,681 | 17,521 | 23,361 | 29,201 |

## Upgrading

Release 0.1.0 put files of 200 bytes on two devices. Each then started the new program, one after the other, on loopback. These are single
runs on a machine that was busy with other work, at a load of 50 to 130 on its 32 cores.

| | 20,000 files | A million files |
|---|---|---|
| Start to listening | 0.9 to 1.8 s | 67 to 73 s |
| Peak memory, against 0.1.0's after the import | 160 MB, against 75 MB | 1.4 GB, against 1.3 GB |
| The index before, and once converted | 13 and 21 MiB | 640 and 1,020 MiB |
| From meeting until all is synced again | 4 to 9 s | 285 s |
| Sent by each device meanwhile, of which none is content | 19 MB | 980 MB |
| The largest that the index grew meanwhile | 42 MiB | 2,100 MiB |

## Every command

These are one run each of e0b7821, on cores set aside from a busy machine, whose disk and caches they shared. `bench wide` has two devices hold 20,000 files of 4 KiB. `bench wide-million` has a million of
200 bytes, with the homes in tmpfs. Two cores are `--cores 2`, for both devices together, and the slow disk is `--fsync-delay 5ms`.

Writes wait for synced. A command's time includes starting its process, which is all that `version` does. Quick steps are medians of
several tries, and long ones ran once. From `restore, the whole tree` on, the folder has a past version of every file too.

| ms | 20,000 files, 5 cores | 2 cores | 5 cores, slow disk | A million, 2 cores | 2 cores, slow disk |
|---|---|---|---|---|---|
| version | 8.55 | 10.9 | 8.18 | 8.58 | 10.0 |
| put, the whole tree | 809 | 1,680 | 921 | 84,899 | 82,829 |
| put, the same tree again | 665 | 928 | 809 | 69,910 | 79,504 |
| status | 9.26 | 11.0 | 9.88 | 12.7 | 12.5 |
| devices | 8.79 | 10.7 | 8.65 | 13.7 | 12.6 |
| log | 7.92 | 8.21 | 8.24 | 14.3 | 12.3 |
| conflicts | 8.59 | 10.5 | 8.37 | 13.8 | 13.6 |
| sync | 8.47 | 10.3 | 12.7 | 14.9 | 13.8 |
| cat | 10.7 | 12.3 | 9.69 | 13.0 | 14.6 |
| inspect | 9.18 | 10.6 | 9.97 | 17.9 | 14.5 |
| history | 7.53 | 9.12 | 9.37 | 13.9 | 11.8 |
| ls, one directory | 10.4 | 15.3 | 9.02 | 13.8 | 12.7 |
| ls -R | 182 | 171 | 145 | 10,118 | 10,166 |
| ls -R --json | 113 | 95.9 | 98.0 | 6,158 | 6,772 |
| get, the whole tree | 3,259 | 4,438 | 1,842 | 51,853 | 55,558 |
| verify | 398 | 528 | 336 | 18,072 | 18,739 |
| API: status | 0.223 | 0.219 | 0.181 | 0.664 | 0.483 |
| API: get one file | 0.227 | 0.203 | 0.194 | 0.208 | 0.163 |
| API: put one file | 1.48 | 1.62 | 7.94 | 1.16 | 7.60 |
| API: delete one file | 1.27 | 1.58 | 6.85 | 3.58 | 7.42 |
| put, one file | 11.2 | 11.8 | 16.5 | 14.7 | 19.8 |
| mkdir | 9.31 | 13.7 | 16.8 | 11.6 | 18.3 |
| mv, one file | 9.39 | 13.8 | 18.1 | 20.2 | 20.7 |
| rm, one file | 9.97 | 13.5 | 16.9 | 14.3 | 19.3 |
| restore, one file | 9.65 | 12.3 | 15.9 | 15.6 | 19.7 |
| mv, the whole tree | 11.9 | 10.5 | 15.1 | 14.4 | 20.1 |
| rm -r, the whole tree | 452 | 635 | 477 | 48,687 | 50,643 |
| restore, the whole tree | 1,376 | 1,289 | 1,137 | 147,169 | 155,282 |
| restore --device --dry-run | 427 | 358 | 334 | 36,317 | 36,337 |
| stop | 45.4 | 24.3 | 86.2 | 32.3 | 40.5 |
| export | 4,339 | 5,577 | 5,288 | 30,852 | 31,748 |
| up --mount, to current | 161 | 184 | 206 | 560 | 1,305 |
| mount: ls -lR | 285 | 219 | 267 | 34,910 | 43,064 |
| mount: read every file | 1,236 | 1,019 | 1,131 | 193,426 | 196,812 |
| mount: save one file | 0.236 | 0.147 | 0.182 | 0.435 | 0.353 |
| invite and join | 117 | 124 | 202 | 220 | 319 |
| a new device, start to current | 1,400 | 1,469 | 1,367 | 379,727 | 331,711 |
| evict --wait | 620 | 388 | 569 | 20,708 | 41,699 |
| phrase | 36.4 | 29.4 | 66.7 | 30.6 | 104 |
| leave | 24.4 | 32.7 | 86.0 | 49.0 | 98.4 |

While `restore` of a tree or `restore --device` is being planned, saves and evictions on that device wait. With a million files that is some 20 to 35 s.

## The mount

`lockbox-lab bench-mount --lockbox bin/lockbox [--files 200000]` times the mount beside gocryptfs, while the device replicates to a peer.
The goal is twice gocryptfs's speed.

These are medians of three runs with `--scale 0.5`, in turn with the first release (a2ab180), on an idle machine with 32 cores. Ranges are in brackets.

| Seconds | Lockbox | First release | gocryptfs | |
|---|---|---|---|---|
| `cp -r` of 10,000 files of 4 KiB | 4.5 (4.4 to 5.0) | 4.6 | 4.3 | **missed** |
| `ls -lR` | 0.20 (0.19 to 0.21) | 0.14 | 1.3 | met |
| `rm -r` | 1.9 (1.8 to 2.1) | 1.5 | 2.7 | **missed** |
| Write and fsync 512 MiB | 0.81 (0.77 to 0.87) | 0.91 | 1.3 | **missed** |
| Read it cold | 0.41 (0.40 to 0.41) | 0.40 | 0.59 | **missed** |

A save through the mount is synced in 2.5 ms at p50 and 3.9 at p99 (3.7 to 4.0), against 1.8 and 3.1 through the API. That meets the goal of at most twice.
The first release's p99 was lower, at 3.2 ms (2.7 to 3.4). The ratios to gocryptfs depend on the machine: on another of the same kind, the first release met all but that of `cp -r`.
After `ls -lR` of 200,000 empty files, the mount holds about 310 bytes for each (a heap profile), until the kernel forgets them.
[The journal](mount-speed.md) has those runs and the limits.

`lockbox-lab bench-mount --npm PROJECT` times `npm ci` from a warm cache, here of 452 packages with 10,806 files. The goal for an
[ignored](../docs/ignoring.md) directory is 1.5 times the bare disk, with nothing sent.

| Median of five | Seconds | Times the bare disk | Sent to the peer |
|---|---|---|---|
| Bare disk | 13.3 | | |
| Ignored | 15.8 | 1.2 | Under 600 bytes, none of them names or content |
| Synced | 21.4 | 1.6 | 46 MB |

The three take turns, at a6cc68a. The machine's load was 100 to 360 on 32 cores, which slows the bare disk too. On an idle one the ratio may be higher.

## Workloads and the fleet

These are runs of [the lab](../docs/testing.md) on AMD EPYC virtual machines, each with 8 cores and 32 GiB unless stated. Their speeds can differ by a
factor of two. Their disks (ext4 without a journal) sync in under a millisecond, and traffic between them goes through tunnels that use their cores.

### An office day, and the same from home

These are `lockbox-lab run test/workloads/office-day.json` and `home-office.json`, about 900 devices each, at c5f0fd4. Each run had an idle machine of 8 cores to itself, and passed all six checks.
The office has a 20 ms round trip and 100 Mbit/s, and ran with its own seed and with seeds 71 and 72. Home has 35 ms, 30 Mbit/s and 0.5% loss. The last column is the office day at 50 ms and 50 Mbit/s, with seed 9.

| | Office | Home | A further office |
|---|---|---|---|
| Save to synced, p50, ms | 25.2, 25.0, 25.6 | 40.9 | 56.8 |
| Save to synced, p99, ms | 73.3, 68.9, 71.4 | 198 | 147 |
| The floor, p99, ms | 54.4, 54.1, 54.9 | 153 | 120 |
| Their ratio | 1.35, 1.27, 1.30: the goal of 1.3 is **missed** in two runs | 1.29: the goal of 2 is met | 1.23: met |
| Save to readable, p99, ms | 160, 158, 162 | 487 | 452 |
| Eviction to seen, worst, s | 1.19, 1.16, 1.04 | 1.44 | 0.95 |
| Eviction to rewrapped, worst, s | 1.20, 1.19, 2.58 | 1.81 | 1.38 |
| A device, at its process's peak and with the lab's share, KiB | 1,511, 1,545, 1,597 | 1,667 | 1,582 |

[The journal](sending-a-save.md#what-the-slow-saves-waited-for) says what the slow saves wait for.

Eight of those devices hold 20,000 files each. With the fleet's folders (`harrowgate.json --scale 0.0125`, 2,221 devices on one busy machine, 6057c9f) a device took 1,297 KiB.

### The whole fleet

Each column is one run of 71ac591. The first is all of `harrowgate.json`: 40,000 circles and 180,000 devices on 69 machines, with 16 hubs on machines of their own
(15 of them with 4 cores). The second is a fifth of `blackout.json`: 36,000 devices on 14 machines, with 4 hubs of 4 cores.

Harrowgate peaks from 120 to 180 s, and kills and empties half the hubs at 210 s. Besides that, ten device machines were cut off from the rest from 60 to about 91 s, one was
destroyed at 128 s, and a hub was frozen at 140 s, in the peak. The blackout kills every hub at 65 s, in a sweep of evictions, and starts them empty at 85 s.

```sh
lockbox-lab run test/workloads/harrowgate.json --hosts ... --shard N --hubs 16 --hubs-apart --per-process 500 \
    --freeze-hub 140s --destroyed 1 --cut 75,76,77,78,79,80,81,82,83,84 --cut-from 60s --cut-to 90s
lockbox-lab run test/workloads/blackout.json --hosts ... --shard N --hubs 4 --hubs-apart --per-process 500 --scale 0.2
```

| | Goal | Harrowgate | A fifth of the blackout | |
|---|---|---|---|---|
| The six checks, as first judged | pass | pass | pass | met |
| Save to synced, p50, p99 and worst | p99 200 ms | 38 ms, 91 ms and 5.1 s | 38 ms, 82 ms and 0.8 s | met |
| That p99 over the floor's | 1.3 | 1.47 | 1.30 | **missed** in Harrowgate |
| Synced p99 in the 10 s in which hubs die | 200 ms | 85 ms | 84 ms | met |
| In every later 10 s | 200 ms | 81 to 129 ms | 66 to 156 ms | met |
| In the first 10 s, as 30% of the devices go offline | | 624 ms | 251 ms | |
| In the 10 s after the site came back | | 2.8 s | | |
| Save to readable, p99 and worst | | 180 ms and 5.9 s | 148 ms and 0.8 s | |
| Eviction to seen, p50 and p99 | p99 1 s | 0.49 and 4.7 s | 0.52 and 5.8 s | **missed** |
| The same among the members in reach at the time | | 0.13 and 0.29 s | 0.17 and 1.8 s | |
| Eviction to rewrapped, worst | 10 s | 8.7 s | 7.3 s | met |
| Heal to one log, worst | 1 s | 7.8 s | 6.8 s | **missed** |
| Killed hubs' devices on others, p50 and worst | 10 s | 4.8 and 10.6 s | | **missed** |
| A frozen hub's, likewise | 4 s | 2.5 and 3.5 s | | met |
| The hubs' return to attached, p50 and p99 | 15 s | | 5.4 and 9.1 s | met |
| The busiest hub's peak memory and mean cores, with the lab's share | | 996 MiB, 0.45 | 543 MiB, 0.31 | |
| A device, at its process's peak and with the lab's share | 1.5 MiB | 927 KiB | 820 KiB | met |

All of `blackout.json` last ran on e0d6760, and passed. [The journal](keepers.md#the-whole-fleet) has that run.

*Seen* is timed from an absent member's return. Its slow cases, and the slow heals, are among the 30% of devices that both workloads bring back at one instant,
which here share a core among 325. A shorter run had that return and 100 evictions, with 72 devices to a core and 8,900 on one hub of 4 cores. *Seen* then had a p99 of 0.94 s,
and the worst heal took 0.99 s. [The journal](mass-return.md#the-second-round) has the evidence.

![Waits against fleet size](images/fleet.svg)

The plot is of release 0.1.0. Its three smaller fleets are `--scale` 0.0125, 0.05 and 0.2 (ea6ccee), with about as many devices to a machine, and three or four hubs. All passed the six checks.

What was scaled down or approximated:

- Folders are the workload's: tens of small files, and 40 with 20,000. None has 30 GB.
- A killed hub's port stays open, so to a device it looks frozen.
- Devices share processes, so their kills and pauses are [imitated](../docs/testing.md#how-faults-are-made), as is the link.
- The machines' clocks differed by tens of milliseconds, which blurs *readable* and *seen*, but not *synced*.
- The destroyed machine's last moments went unrecorded, and the files that it may have changed in them were not judged. Nor was one device that it was to evict.

### Raising the rate

This is of the release's format (ea6ccee), and was not measured again. It is the same fleet on 68 machines and 16 hubs, with no scenes or outages, and the rates stepped up to 64 times the busy hour's. All six checks passed.

```sh
jq '.duration_s=100 | .scenes=[] | .outages=[] | .groups[].rate |= (.[0][1] as $r | [[0,1],[20,8],[40,16],[60,32],[80,64]] | map(.[1]*=$r))' \
    test/workloads/harrowgate.json > ramp.json
```

| Saves a second, over 10 s | 3,358 | 7,310 | 12,728 | 14,609 | 25,214 | 29,132 |
|---|---|---|---|---|---|---|
| Synced p50, ms | 36 | 36 | 36 | 36 | 37 | 38 |
| Synced p99, ms | 73 | 75 | 82 | 94 | 276 | 446 |

The p99 doubles between 14,600 and 25,200 saves a second, against a target of 4,000. Each step was held for 20 s. What gives way is the few dozen
busiest circles, each saving over 50 times a second through one 100 Mbit/s link. [The journal](fleet.md#raising-the-rate) has the evidence.

## Hubs

### Many hubs

[`lockbox-lab swarm`](../docs/testing.md#across-machines) runs real hubs and clients without files, on the same kind of machines as the fleet, at a round
trip of 30 ms. Each column is one run. The first (376d1ad) has a machine of 4 cores for each hub. The second (145800d) has four hubs on each machine of 8.

```sh
lockbox-lab swarm run --hubs 16 --hub-machines 16 --hub-cores 4 --circles 40000 --evictions 1000 --ramp 40s ...
lockbox-lab swarm run --hubs 160 --hub-machines 40 --hub-cores 4 --circles 400000 --evictions 10000 --ramp 40s --no-blackout ...
```

| | Goal | 180,000 devices | 1.8 million | |
|---|---|---|---|---|
| Hubs, and devices connected | | 16; 126,000 | 160; 1,260,000 | |
| A hub's peak memory, median and worst | 1,730 MiB | 436 and 447 MiB | 620 and 688 MiB | met |
| Its idle CPU, median and worst, of a core | 31% | 11% and 13% | 18% and 104% | met by 155 hubs of 160 |
| An emptied hub refilled | 40 s | 8.8 s | 9.0 s | met |
| A minute's evictions to seen, p50 and p99 | p99 1 s | 90 and 103 ms | 123 and 168 ms | met |
| A frozen hub's devices on another, worst | 4 s | 3.4 s | 3.5 s | met |
| Devices moved by a hub's pause of a second | none | none | none | met |
| After a blackout, the hubs' return to attached, p99 and worst | 15 s | 8.7 and 9.1 s | not measured | met |
| From attached to a missed eviction seen, worst | 1 s | 0.9 s | not measured | met |

The first three goals are 1.5 times what release 0.1.0 needs for 180,000 devices. Four of the five busy hubs shared one machine; we did not find the cause.
Each device has a real socket and its own key. A circle's devices share one copy of its log, and do not connect to each other.

### One hub

`BenchmarkHubs` runs three hub processes with `GOMAXPROCS=4`, founds 40,000 circles of 4.5 devices, and connects real hub clients
without files to one hub. It runs on loopback, and one process plays all the devices.

```sh
go test ./test/e2e/hubs -run '^$' -bench Hubs -benchtime 1x
go test ./test/e2e/hubs -run '^$' -bench Hubs -benchtime 1x -hub.trunk -hub.online 50001 -hub.atonce 1000
```

The machine allows a process 20,000 descriptors, so the first stops at 17,000 devices. The second carries 50,000 over one socket, which leaves
out the kernel's cost for each, and connects them 1,000 at a time.

| | Goal | A socket each | One socket | |
|---|---|---|---|---|
| Devices on the hub | 50,000 | 17,000 | 50,000 | met, without real sockets |
| Its peak memory | 4 GiB | 1.23 GiB | 1.94 GiB | met, likewise |
| Its cores when idle | 4 | 0.23 | 0.35 | met, likewise |
| Eviction to seen, 1,000 in a minute, p50 and p99 | p99 1 s | 4.9 and 6.6 ms | 5.4 and 7.1 ms | met |
| An emptied hub ready | 60 s | 14.3 s | | met |
| A hub ready from its own disk | | 2.1 s | | |
| All circles founded, joined and on every hub | | 25 s | 23 s | |
| All devices connected | | 7.0 s | 9.8 s | |
| Hub's CPU time to relay 1 GB | | 3.9 s | | |
| Search of 40,000 users | | 1.1 ms | 1.0 ms | |
| Listing 180,000 devices | | 0.90 s | 0.86 s | |
| Listing 1,000 evictions, verified afresh | | 0.19 s | 0.19 s | |
| Evicting a list of 1,000 | | 0.41 s | 0.68 s | |

These are figures of release 0.1.0, and were not measured again. With three hubs, each still keeps every circle. A failover of 50,000 devices from a single hub has not been measured.

## Content

These time `internal/rules/content` alone, with chunks in memory. They are of 43a0421, which had format 2's chunks but not the rest of it, and were not measured again.

```sh
go test ./internal/rules/content -run '^$' -bench Edits -benchtime 100000x -timeout 0
go test ./internal/rules/content -run '^$' -bench 'Write|Read|Steps|GoTree'
```

The first makes 100,000 edits in a row to a file of random bytes. It counts what each stores beyond the edit itself, with 40 bytes
for each chunk's framing. The goal is 7,200 bytes, which leaves 800 of 8 kB for the envelope.

| Edit | File at first | Mean | p99 | Worst | Edits over the goal | Space at the end, over the file's size | Bytes for each chunk |
|---|---|---|---|---|---|---|---|
| Append 100 bytes | 20 kB | 3,149 | 5,612 | 6,700 | none | 1.09 | 2,296 |
| | 1 MiB | 3,185 | 5,676 | 7,052 | none | 1.08 | 2,522 |
| | 1 GiB | 3,556 | 6,052 | 7,364 | 0.004% | 1.02 | 49,845 |
| Patch 4 KiB anywhere | 20 kB | 982 | 3,224 | 3,576 | none | 1.91 | 2,000 |
| | 1 MiB | 3,375 | 5,516 | 10,464 | 0.01% | 1.36 | 3,591 |
| | 32 MiB | 4,469 | 6,904 | 13,476 | 0.5% | 1.38 | 3,570 |
| | 1 GiB | 3,802 | 6,976 | 12,080 | 0.6% | 1.40 | 7,795 |

The second gives these speeds, as medians of three to five runs. The floor is the sum of the times to copy, cut, hash and encrypt.

| | Random bytes | Floor | Text |
|---|---|---|---|
| Seal 4 KiB | 8 µs | | 32 µs |
| Seal 256 MiB on one core | 0.89 GB/s | 1.04 GB/s | 0.15 GB/s |
| Open it on one core | 1.25 GB/s | 1.71 GB/s | 0.58 GB/s |
| Seal it on 32 cores | 2.6 GB/s | 6.6 GB/s | 0.79 GB/s |
| Open it on 32 cores | 4.8 GB/s | | 2.7 GB/s |

The chunks of Go 1.26's source tree take 31% of its size. Those of a large file of random bytes take 102%.

## Files on demand

A new device joins over 100 Mbit/s and 30 ms, and reads while it fills. These are the medians of three runs of
`lockbox-lab bench path-demand` at commit 569301c. The folder has 20,000 names and 1.7 GB; only the names bear on the first row.

| | Measured | Floor | Goal |
|---|---|---|---|
| Start to a usable folder | 1.5 s | 1.1 s | 3 s |
| Reading 64 KiB that is not here, p50 and p90 | 46 and 49 ms | 35 ms | 65 ms |
| Reading 200 MiB that is not here, by the API | 91% of the link | | 90% |
| The same, by the mount | 93% | | 90% |

The rows `full-join` and `path-sources` ran three times each, the last at 56d979a, with homes on a tmpfs and a load of 85 to 360 on 32 cores. That load alone
takes a large read of the table above down to 76 to 86%, so these are lower bounds. The small read is of 16 KiB in the first row, and 32 KiB in the others.

| Medians | Start to usable | Small read, p50 and p90 | Large read by the API, and by the mount |
|---|---|---|---|
| 20,000 files and 30.4 GB | 1.8 s | 49 and 64 ms | 85 and 88% |
| 1% loss | 1.8 s | 47 and 61 ms | 86 and 85% |
| Members at 5, 30 and 100 Mbit/s | 2.4 s | 54 and 76 ms | 91 and 89% |
| The same, with 1% loss | 2.5 s | 50 and 64 ms | 86 and 88% |
| Goal | 3 s: met | 61 to 63 ms: met at p50, mostly **missed** at p90 | 90%: mostly **missed** |

`go test ./test/e2e -run ADay -v -args -day-disk 200` works through a day of git, editing and photos on a 200 MB disk, with a cache of
100 MB, in a 2 GB folder. It also reads and appends to a 300 MB film. On a busy machine, the store was at most 110 MB whenever a photo had been viewed, and 952 MB were fetched.

## Unlocking

`BenchmarkUnlock` runs three hub processes with `GOMAXPROCS=4` on one disk. One process plays 100,003 locked homes without files, which wake at an even
rate over 55 s. It runs on loopback, and this is one run at commit ebc3927, before format 2. It was not measured again.

```sh
go test ./test/e2e/hubs -run '^$' -bench Unlock -benchtime 1x
```

| | |
|---|---|
| Devices refused | 0 |
| From waking to having the share, p50 and p99 | 14 and 83 ms |
| A hub's cores meanwhile | 2.2 |
| Its peak memory | 504 MiB |
| All shares deposited, as when the policy is turned on | 65 s |

Under the local policy, with a passphrase and a mounted folder of 20,000 files, `time lockbox lock` gave 47 to 71 ms and `time lockbox unlock` 169 to 217 ms,
in five runs on a busy machine.

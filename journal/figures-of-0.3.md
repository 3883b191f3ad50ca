# The figures of 0.2 and 0.3

This was the performance page until 0.4.0. Most of its tables are of 0.2.0, and the rest were added as the work on 0.4.0 went on, so "now" is the commit that each names. [Today's page](../docs/performance.md) replaces it.
`test/measure` and `lockbox-lab figures` wrote those tables, and were removed with them. They are at 10ed7979.

One command measures the tables on this page, apart from those that name a command of their own. It builds this checkout, release 0.1.1 (eefbbbe) and the baseline (6538f8b, the first whole product),
and runs them in turn, in three rounds with fresh data. Every run is shown, and every byte that arrives is checked.

```sh
test/measure --syncthing SYNCTHING_1.30 --syncthing-large SYNCTHING_2.0    # as root; about four hours
```

The figures are of fefc700, a build from shortly before 0.2.0. It lacks later fixes, some of them to sending and to the congestion control, and [the changelog](releases.md) says what those of 0.2.1 cost. Each round of a part ran on one virtual machine (`--part`, `--round`), with 8 cores, 32 GiB and ext4, on which the programs took turns. So compare
the values in the same position of two cells. The machines share hosts, and differ in speed by up to a factor of two.

Syncthing is 1.30.0, or 2.0.15 for `large`. It is tuned and keeps fsync on. Over a network its figure is the better of TCP and QUIC. A **floor** is one round trip, the bytes over the link once, and one fsync.
[Benchmarks](../docs/testing.md) and [the lab](../docs/testing.md) describe each row. An empty cell is a row that the program was not given, or that its lab cannot play.

## Devices that sleep

This is one run of `lockbox-lab run test/workloads/two-shores.json` at 013de50e, on 32 cores that other tests shared. It has 665 devices in three regions. One region loses its hubs and their disks, and another is cut off. Every check passed.

| | Measured | The best that the plan allows | The best with no depot |
|---|---|---|---|
| Saves that are there within 10 s of moving to another device | 97.6% | 98.0%, or 100% with the lost laptops' work, which waits for `recover` | 26.9% |
| Lost laptops that took work with them, of 12 | 0 | 0 | 11 |
| Save to deposited, p50; p99 | 56 ms; 3.2 s | 29 ms; 156 ms | |

The wait for a deposit misses its goal of 1.3 times the floor. The long waits come while hubs are killed or cut off. `travellers.json`, which has harsher faults, gets 82 to 85% there, where 89.6% is the best without `recover`.

## The way to a depot

    lockbox-lab bench --lockbox bin/lockbox path-depot-save path-depot-wake path-depot-naps path-depot-lost

These are real processes, with three sites, at 100 Mbit/s and 0.4% loss each way. A cell is the range of three runs, for round trips of 30 and 150 ms. [The journal](depot-transport.md) has the same on TCP, and the reason for each miss.

| | Measured | Floor | Goal |
|---|---|---|---|
| 66 kB to deposited, median, ms | 43–44; 163–165 | 35; 155 | 1.3 times |
| 1 MB, ms | 132; 252–253 | 110; 230 | 1.3 times |
| 20 MB, s | 1.91–1.93; 2.21–**2.36** | 1.63; 1.75 | 1.3 times |
| Waking or starting to the newest file, in round trips | 1.7 to 2.1 | 2 | 3 |
| To all of 1,000 small files | 3.4 to **4.8** | 2 | 4 |
| Share of the link that wakings of 3 s use, at 150 ms | **26 to 59%** | 77% | 70% |
| From a hub that is cut off to another, while saving, s | 0.78–0.80; **1.5–1.7** | | 1 |
| The same when idle, s | **2.0–3.0; 2.5–3.7** | | 1 |
| The worst of 40 saves meanwhile, s | **0.7–2.2; 1.3–2.8** | 0.12; 0.24 | 2 times |

## Busy links between members

    lockbox-lab run test/workloads/both-ways.json    # and refills, brief-meetings, backlogs
    go test ./internal/shell/link -run '^$' -bench Carriers -cpu 8

These are three runs of each build in turn, with the four workloads side by side on 32 virtual cores, in memory. Every check passed. *Now* is c2625e70, and its first run met a host that was short of processors. For `both-ways` it is f40b815c, played alone.

| | Before e4424435 | Now | Goal |
|---|---|---|---|
| `both-ways`: a small save to readable on all, beside films, worst, s | 7.2, 7.8, 11.4 | **4.4, 3.7, 4.3** | 1 |
| Its p99, s | 4.1, 5.5, 7.4 | 2.4, 2.4, 2.8 | |
| `refills`: synced, p99 over the floor's | 9.7, 10.7, 9.2 | **21, 10.9, 10.2** | 2 |
| Its p90, s, where the floor's is 0.22 | 1.0, 1.0, 1.1 | 2.6, 1.3, 1.3 | |
| `brief-meetings`: synced, p99 over the floor's | 1.8, 2.0, 2.1 | **2.1, 1.8, 1.9** | 1.3 |
| `backlogs`: synced, p99 over the floor's | 3.5, 3.0, 2.5 | **5.5, 3.2, 3.2** | 1.3 |
| Its readable p99, s | 1.8, 1.5, 1.7 | 1.5, 0.84, 0.92 | |
| QUIC's CPU for a byte over TCP's, both ends, on loopback | 6.2 to 6.6 | the same code | 2 |

[The journal](busy-links.md) has the reason for each miss.

## A depot that is short of room

    lockbox-lab bench --lockbox bin/lockbox --seed 1 days-office days-photos days-films days-research room-file room-import room-rename room-away room-third

These are [people's sittings](../docs/testing.md) on real processes, through the mount, at devices that are never on together. A spare stays off, the quota is 128 MiB, and each sitting lasts until the device has nothing more to send.
They are of 3ebe9e84, on loopback and a tmpfs, and every byte is checked. A cell has seeds 1 and 2. The best is that of a depot which gives each sitting a whole quota, the smallest file first.

| Days | | 0.3.1 | Now | The best |
|---|---|---|---|---|
| Office | Saves at the next sitting, % | 100, 100 | 100, 100 | 100, 100 |
| | Sittings with nothing missing, of 10 | 10, 10 | 10, 10 | 10, 10 |
| | Bytes sent over new bytes | 2.6, 3.0 | 0.99, 0.99 | |
| Photos | Saves at the next sitting, % | 14.0, 44.6 | **75.8, 81.6** | 86.7, 89.9 |
| | Those of up to 64 KiB | 0, 64 | 100, 100 | 100, 100 |
| | Up to a sixteenth of the quota | 15, 43 | 74, 80 | 86, 89 |
| | Sittings with nothing missing | 0, 6 | 6, 8 | 7, 8 |
| | Bytes sent over new bytes | 17.9, 10.5 | 1.10, 1.13 | |
| Films | Saves at the next sitting, % | 14.4, 59.0 | **90.2**, 95.9 | 92.4, 96.7 |
| | Those of up to 64 KiB | 16, 59 | 100, 100 | 100, 100 |
| | Up to a sixteenth of the quota | 25, 82 | 100, 100 | 100, 100 |
| | Larger | 4, 44 | 44, 69 | 57, 75 |
| | Sittings with nothing missing | 1, 1 | 1, 2 | 2, 3 |
| | Bytes sent over new bytes | 4.9, 2.2 | 1.11, 1.16 | |
| Research, on three devices | Saves at the next sitting, % | 59.6, 91.0 | 98.2, 98.6 | 98.2, 99.1 |
| | Those of up to 64 KiB | 66, 95 | 100, 100 | 100, 100 |
| | Up to a sixteenth of the quota | 48, 80 | 100, 100 | 100, 100 |
| | Larger | 25, 60 | 81, 80 | 81, 87 |
| | Sittings with nothing missing | 1, 1 | 1, 1 | 1, 2 |
| | Bytes sent over new bytes | 12.7, 8.3 | **2.8, 3.1** | |

| One run each | 0.3.1 | Now | Goal |
|---|---|---|---|
| Sittings for three quotas, in one file; in 60 | over 8; over 8 | 4; 4 | 4 |
| Sent for 300 bytes in a photo of 3 MiB, saved by renaming | 3.2 MB | 5.5 kB | the changed chunks |
| After 20,000 saves that the spare lacks: a start's download | 22.6 MB | 26 kB | 100 kB |
| The hub's book then, once it is tidied; before | 50 MB; 50 MB | **463 kB**; 50 MB | 200 kB |
| The sitting at which a new third device lists everything | 2 | **2** | 1 |
| More sittings until it has what it pinned, or failed to read | over 6 | 1 | 1 |
| The sitting at which it has three quotas | over 8 | 5 | |

The figures in bold miss their goals, which are 2 points from the best and 1.2 times the bytes. [The journal](depot-days.md) says why.

## The main job

These are days of some 900 devices with three hubs, on links that act on packets, while devices are evicted, cut off, restarted and put to sleep. `rough-day` saves just as a laptop wakes, returns with
a backlog or copies in a folder. `home-wifi` is `home-office` with 20 ms of jitter. Every run passed [the six checks](../docs/testing.md).

Through the mount, the lab has the device count each operation as a program of its own. A program that saves a note after its own large files waits for them, and these figures leave that wait out.
A save that is "never" synced was not made: the lab reads a file first, and its only holder was offline.

| | 0.2.0 | 0.1.1 | Floor |
|---|---|---|---|
| `rough-day`: synced, p99, ms | 219, 299, 213 | 1254, 14744, 524 | 154, 155, 150 |
| `rough-day`: that over the floor's | 1.42, 1.94, 1.42 | 8.15, 95.3, 3.49 |  |
| `rough-day`: synced, p99.9, ms | 682, 933, 566 | - |  |
| `rough-day`: synced, worst, ms | 2287, 2435, never | 5828, 23063, never |  |
| `rough-day`: readable, p99, ms | 556, 574, 455 | 2460, 14697, 1271 |  |
| `rough-day`: eviction to seen, worst, ms | 458, 696, 730 | 669, 1209, 690 |  |
| `office-day`: synced, p99, ms | 70.4, 72.3, 96.6 | 69.5, 67.0, 72.8 | 56.0, 55.1, 55.1 |
| `office-day`: that over the floor's | 1.26, 1.31, 1.75 | 1.24, 1.21, 1.32 |  |
| `office-day`: synced, p99.9, ms | 115, 139, 183 | - |  |
| `office-day`: synced, worst, ms | 4529, 356, 3498 | 4527, 225, 3561 |  |
| `office-day`: readable, p99, ms | 163, 150, 179 | 170, 150, 174 |  |
| `office-day`: eviction to seen, worst, ms | 1034, 1078, 2165 | 934, 1095, 1794 |  |
| `home-office`: synced, p99, ms | 224, 199, 197 | 212, 228, 201 | 155, 152, 152 |
| `home-office`: that over the floor's | 1.45, 1.31, 1.30 | 1.37, 1.50, 1.33 |  |
| `home-office`: synced, p99.9, ms | 367, 316, 397 | - |  |
| `home-office`: synced, worst, ms | 4564, 394, 3571 | 4561, 882, 3606 |  |
| `home-office`: readable, p99, ms | 493, 449, 465 | 732, 601, 682 |  |
| `home-office`: eviction to seen, worst, ms | 1335, 1936, 1807 | 1276, 1938, 1552 |  |
| `home-wifi`: synced, p99, ms | 238, 225, 229 |  | 175, 172, 172 |
| `home-wifi`: that over the floor's | 1.36, 1.31, 1.34 |  |  |
| `home-wifi`: synced, p99.9, ms | 397, 359, 402 |  |  |
| `home-wifi`: synced, worst, ms | 4583, 588, 3605 |  |  |
| `home-wifi`: readable, p99, ms | 553, 562, 550 |  |  |
| `home-wifi`: eviction to seen, worst, ms | 867, 995, 899 |  |  |
| `rough-day-mount`: synced, p99, ms | 531, 249, 207 |  | 154, 155, 150 |
| `rough-day-mount`: that over the floor's | 3.45, 1.61, 1.38 |  |  |
| `rough-day-mount`: synced, p99.9, ms | 1102, 784, 1319 |  |  |
| `rough-day-mount`: synced, worst, ms | 2300, 2541, never |  |  |
| `rough-day-mount`: readable, p99, ms | 831, 551, 461 |  |  |
| `rough-day-mount`: eviction to seen, worst, ms | 968, 579, 346 |  |  |

## On Wi-Fi

One packet in a hundred is also overtaken on the first path.

| | 0.2.0 | 0.1.1 | baseline | Syncthing | Floor |
|---|---|---|---|---|---|
| `path-wifi`: 30ms, 40 Mbit/s, 0.5% loss, 25ms of jitter, 66 kB, p90, ms | 77.2, 78.1, 77.0 | 77.1, 77.3, 75.5 | 267, 288, 179 | 260, 262, 250 | 68.2 |
| `path-wifi`: 30ms, 40 Mbit/s, 0.5% loss, 25ms of jitter, 900 kB, p90, ms | 279, 278, 280 | 502, 507, 432 | 2366, 2598, 2750 | 2151, 2595, 2446 | 235 |
| `path-wifi`: 30ms, 40 Mbit/s, 0.5% loss, 25ms of jitter, 20 MB, ms | 4545, 4593, 4613 | 11072, 12145, 9703 | 43330, 48599, 45794 | 40868, 42226, 40950 | 4055 |
| `path-wifi`: 30ms, 40 Mbit/s, 0.5% loss, 25ms of jitter, 20 MB, share of the rate of the kernel's BBR, % | 99.5, 98.9, 101 | 41.2, 37.9, 46.9 | 10.5, 9.42, 9.86 |  |  |
| `path-wifi`: 30ms, 40 Mbit/s, 0.5% loss, 25ms of jitter, 20 MB, share of the rate of the kernel's CUBIC, % | 833, 933, 910 | 363, 356, 401 | 91.5, 88.1, 88.1 |  |  |
| `path-wifi`: 30ms, 40 Mbit/s, 0.2% loss, 10ms of jitter, 66 kB, p90, ms | 63.2, 63.4, 61.5 | 62.4, 61.4, 59.8 | 163, 130, 130 | 105, 92.3, 190 | 53.2 |
| `path-wifi`: 30ms, 40 Mbit/s, 0.2% loss, 10ms of jitter, 900 kB, p90, ms | 253, 255, 252 | 673, 699, 276 | 1317, 1355, 1314 | 914, 952, 781 | 220 |
| `path-wifi`: 30ms, 40 Mbit/s, 0.2% loss, 10ms of jitter, 20 MB, ms | 4462, 4477, 4492 | 11028, 12301, 12349 | 21313, 18395, 22340 | 14279, 13850, 13011 | 4040 |
| `path-wifi`: 30ms, 40 Mbit/s, 0.2% loss, 10ms of jitter, 20 MB, share of the rate of the kernel's BBR, % | 97.9, 98.1, 101 | 40.4, 35.4, 35.3 | 20.4, 23.8, 19.5 |  |  |
| `path-wifi`: 30ms, 40 Mbit/s, 0.2% loss, 10ms of jitter, 20 MB, share of the rate of the kernel's CUBIC, % | 408, 249, 418 | 166, 151, 143 | 85.0, 103, 88.5 |  |  |

## One save after a second's quiet

| | 0.2.0 | 0.1.1 | baseline | Syncthing | Floor |
|---|---|---|---|---|---|
| `path-save`: 4 kB, 30ms, 100 Mbit/s, 0% loss, p90, ms | 37.9, 48.2, 39.6 | 35.8, 37.1, 37.3 | 34.5, 38.3, 35.9 | 54.3, 56.6, 57.6 | 30.3 |
| `path-save`: 4 kB, 30ms, 100 Mbit/s, 1% loss, p90, ms | 36.5, 45.9, 38.9 | 36.1, 37.0, 37.4 | 34.8, 39.1, 79.3 | 54.1, 58.0, 59.0 | 30.3 |
| `path-save`: 66 kB, 30ms, 100 Mbit/s, 0% loss, p90, ms | 43.6, 50.7, 45.3 | 42.5, 44.3, 43.2 | 98.7, 104, 100 | 68.4, 75.3, 74.2 | 35.2 |
| `path-save`: 66 kB, 30ms, 100 Mbit/s, 1% loss, p90, ms | 43.3, 51.1, 45.6 | 42.1, 44.7, 43.2 | 220, 222, 222 | 145, 174, 166 | 35.2 |
| `path-save`: 450 kB, 30ms, 100 Mbit/s, 0% loss, p90, ms | 76.1, 88.1, 78.8 | 75.9, 76.8, 76.6 | 170, 176, 172 | 97.3, 105, 102 | 66.0 |
| `path-save`: 450 kB, 30ms, 100 Mbit/s, 1% loss, p90, ms | 79.0, 94.1, 81.8 | 78.7, 81.3, 79.8 | 1339, 1178, 1189 | 754, 787, 874 | 66.0 |
| `path-save`: 600 kB, 35ms, 30 Mbit/s, 0% loss, p90, ms | 217, 230, 221 | 212, 214, 213 | 293, 307, 263 | 231, 241, 238 | 195 |
| `path-save`: 600 kB, 35ms, 30 Mbit/s, 1% loss, p90, ms | 232, 242, 235 | 228, 228, 228 | 2196, 1956, 2095 | 1241, 1332, 1234 | 195 |
| `path-save`: 1049 kB, 10ms, 500 Mbit/s, 0% loss, p90, ms | 40.4, 56.8, 41.3 | 61.2, 38.5, 37.2 | 71.9, 92.1, 123 | 49.3, 60.5, 54.3 | 26.8 |
| `path-save`: 1049 kB, 10ms, 500 Mbit/s, 1% loss, p90, ms | 43.2, 88.6, 51.3 | 38.6, 41.5, 38.4 | 971, 981, 916 | 679, 688, 685 | 26.8 |
| `path-save`: 1049 kB, 150ms, 500 Mbit/s, 0% loss, p90, ms | 178, 317, 185 | 176, 177, 176 | 619, 626, 626 | 300, 307, 303 | 167 |
| `path-save`: 1049 kB, 150ms, 500 Mbit/s, 1% loss, p90, ms | 180, 370, 183 | 178, 182, 180 | 9361, 10814, 10552 | 8490, 9097, 8443 | 167 |
| `path-save`: 200 kB, 150ms, 5 Mbit/s, 0% loss, p90, ms | 524, 671, 540 | 524, 527, 527 | 862, 935, 864 | 633, 626, 637 | 470 |
| `path-save`: 200 kB, 150ms, 5 Mbit/s, 1% loss, p90, ms | 539, 547, 545 | 532, 537, 536 | 2251, 2258, 2510 | 2280, 2316, 2326 | 470 |

## Transfers, crowds, faults and relays

| | 0.2.0 | 0.1.1 | Floor |
|---|---|---|---|
| `path-transfer`: 30ms, 100 Mbit/s, 1% loss, link filled, % | 92.2, 93.4, 92.1 | 93.8, 93.9, 93.4 |  |
| `path-transfer`: 30ms, 100 Mbit/s, 1% loss, 4 KiB save meanwhile, p90, ms | 42.5, 44.1, 42.0 | 45.6, 45.2, 45.7 | 30.3 |
| `path-transfer`: 30ms, 100 Mbit/s, 0% loss, 250 ms of buffer, link filled, % | 93.9, 94.4, 93.9 | 94.8, 95.1, 94.9 |  |
| `path-transfer`: 30ms, 100 Mbit/s, 0% loss, 250 ms of buffer, 4 KiB save meanwhile, p90, ms | 43.0, 46.0, 42.7 | 44.0, 45.6, 45.3 | 30.3 |
| `path-crowd`: 30ms, 50 Mbit/s, 0% loss, 15ms of buffer, the transfer's share, % | 42.2, 44.6, 46.4 | 42.8, 50.5, 39.1 |  |
| `path-crowd`: 30ms, 50 Mbit/s, 0% loss, 15ms of buffer, the download's share, % | 53.2, 51.1, 49.4 | 53.4, 45.2, 57.2 |  |
| `path-crowd`: 30ms, 50 Mbit/s, 0% loss, 50ms of buffer, the transfer's share, % | 37.1, 36.7, 37.8 | 28.7, 44.5, 42.8 |  |
| `path-crowd`: 30ms, 50 Mbit/s, 0% loss, 50ms of buffer, the download's share, % | 58.9, 59.3, 58.2 | 67.7, 51.9, 53.6 |  |
| `path-crowd`: 30ms, 50 Mbit/s, 0% loss, 200ms of buffer, the transfer's share, % | 33.0, 30.6, 31.8 | 47.7, 41.8, 44.4 |  |
| `path-crowd`: 30ms, 50 Mbit/s, 0% loss, 200ms of buffer, the download's share, % | 63.1, 65.5, 64.3 | 48.5, 55.9, 51.8 |  |
| `path-drop`: 2 s after a drop to 10 Mbit/s, 4 KiB save, p90, ms | 48.8, 50.8, 50.4 | 48.6, 49.6, 50.2 | 33.3 |
| `path-drop`: after it, link filled, % | 94.6, 93.8, 93.8 | 86.9, 87.7, 91.6 |  |
| `path-vanish`: 66 kB, p90, ms | 84.2, 86.3, 101 | 80.0, 83.6, 80.3 | 35.2 |
| `path-vanish`: 450 kB, p90, ms | 129, 136, 132 | 116, 120, 117 | 66.0 |
| `path-heal`: heal to one log, worst of five, ms | 183, 198, 237 | 273, 246, 272 |  |
| `path-relay`: 4 kB, p90, ms | 66.8, 70.1, 69.8 | 77.4, 72.0, 68.6 | 60.3 |
| `path-relay`: 66 kB, p90, ms | 73.3, 77.0, 74.8 | 100, 75.9, 108 | 65.2 |
| `path-relay`: 450 kB, p90, ms | 116, 120, 121 | 126, 115, 160 | 96.0 |

## On one machine

Devices are separate processes on loopback, and share the machine's cores and disk. `small` is 82 MB, `mixed` about 2 GB, and `large` 4 GiB in memory.

| | 0.2.0 | 0.1.1 | baseline | Syncthing | Floor |
|---|---|---|---|---|---|
| `save`: 4 KiB to synced, 300ms apart, p50, ms | 3.77, 2.29, 4.22 | 3.51, 2.83, 3.49 | 3.19, 2.67, 2.99 | 6.21, 3.59, 6.85 | 1.34, 0.829, 1.46 |
| `save`: 4 KiB to synced, 300ms apart, p99, ms | 4.97, 3.89, 7.76 | 5.99, 5.53, 4.81 | 5.69, 4.83, 4.84 | 9.08, 4.74, 12.8 | 1.85, 0.993, 4.34 |
| `save`: 4 KiB to synced, 5ms apart, p50, ms | 2.59, 1.82, 3.55 | 2.76, 2.16, 3.18 | 3.09, 2.33, 2.43 |  | 0.831, 0.482, 1.10 |
| `save`: 4 KiB to synced, 5ms apart, p99, ms | 3.49, 2.59, 6.58 | 4.22, 3.08, 4.85 | 4.25, 3.12, 3.50 |  | 1.18, 0.711, 2.28 |
| `save-import`: 4 KiB to synced, p50, ms | 5.17, 3.67, 9.70 | 5.51, 3.70, 5.82 | 6.96 |  |  |
| `save-import`: 4 KiB to synced, p99, ms | 14.8, 10.4, 24.6 | 16.0, 8.73, 15.2 | 54.5 |  |  |
| `save-import`: 4 KiB to synced, the worst, ms | 18.7, 18.3, 30.5 | 22.4, 12.4, 17.5 | 68.9 |  |  |
| `save-transfer`: 4 KiB to synced, p50, ms | 8.28, 5.91, 10.6 | 8.70, 6.46, 9.15 | 2.48, 1.67, 2.42 |  |  |
| `save-transfer`: 4 KiB to synced, p99, ms | 22.1, 14.9, 27.9 | 22.2, 17.9, 22.1 | 5.79, 4.58, 5.02 |  |  |
| `save-transfer`: 4 KiB to synced, the worst, ms | 41.4, 19.7, 42.5 | 32.6, 27.3, 29.9 | 31.3, 26.2, 29.9 |  |  |
| `save-rewrap`: 4 KiB to synced, p50, ms | 3.55, 2.09, 5.07 | 4.35, 3.93, 4.48 | 4.89, 3.17, 4.35 |  |  |
| `save-rewrap`: 4 KiB to synced, p99, ms | 16.3, 8.10, 16.0 | 53.4, 18.8, 24.6 | 118, 25.0, 54.6 |  |  |
| `save-rewrap`: 4 KiB to synced, the worst, ms | 16.3, 8.10, 20.9 | 53.4, 19.2, 27.5 | 118, 25.0, 62.7 |  |  |
| `save-join`: 4 KiB to synced, p50, ms | 3.23, 1.60, 3.44 | 2.53, 2.85, 3.11 | 2.97, 1.58, 2.75 |  |  |
| `save-join`: 4 KiB to synced, p99, ms | 8.50, 5.31, 13.4 | 9.54, 7.78, 13.8 | 19.1, 14.4, 21.2 |  |  |
| `save-join`: 4 KiB to synced, the worst, ms | 14.1, 6.55, 23.2 | 13.7, 11.6, 21.0 | 26.2, 20.2, 32.7 |  |  |
| `save-import`: runs that failed |  |  | round 1, round 3 |  |  |

These three rows were measured again at a65aada9, in turn with 0.3.1, on 8 cores of an AMD EPYC: `lockbox-lab bench --cores 8 small mixed large`. The first run of 0.3.1 was on a machine that had just started.

| Seconds | a65aada9 | 0.3.1 | Syncthing 2.0.15 | Floor |
|---|---|---|---|---|
| `small` | 1.14, 1.02, 0.902 | 1.81, 1.67, 1.67 | | 1.53, 1.22, 1.25 |
| `mixed` | 3.88, 3.34, 3.23 | 5.24, 3.54, 3.28 | | 2.78, 2.92, 3.01 |
| `large` | 5.39, 4.27, 4.62 | 8.85, 4.44, 5.04 | 6.91, 6.74, 6.81 | 2.26, 2.33, 2.16 |

| | 0.2.0 | 0.1.1 | baseline | Syncthing | Floor |
|---|---|---|---|---|---|
| `small`: 20000 files, on 2 devices, s | 1.03, 0.719, 1.31 | 1.24, 0.856, 0.715 | 0.814, 0.992, 0.809 | 18.1, 13.6, 17.4 | 1.36, 1.15, 1.45 |
| `small`: CPU of all processes, s | 5.12, 3.57, 6.77 | 6.72, 4.35, 3.70 | 4.15, 4.64, 4.18 | 51.9, 39.7, 48.6 |  |
| `small`: peak memory of a device, MiB | 135, 137, 135 | 136, 134, 136 | 80.7, 81.1, 80.9 | 114, 116, 130 |  |
| `mixed`: 20000 files, on 2 devices, s | 7.01, 5.09, 7.25 | 7.46, 5.05, 4.67 | 13.9, 11.3, 7.58 | 16.4, 15.4, 18.8 | 3.98, 3.12, 3.94 |
| `mixed`: CPU of all processes, s | 44.3, 32.8, 46.7 | 47.2, 29.7, 27.4 | 54.4, 42.5, 30.2 | 52.8, 52.4, 68.9 |  |
| `mixed`: peak memory of a device, MiB | 169, 161, 166 | 157, 169, 158 | 390, 420, 435 | 119, 133, 171 |  |
| `large`: 4 files, on 2 devices, s | 12.1, 10.4, 11.1 | 12.7, 9.99, 10.6 | 46.5, 35.4, 39.3 | 8.10, 7.54, 6.83 | 2.83, 4.02, 3.99 |
| `large`: CPU of all processes, s | 84.2, 71.8, 76.3 | 86.4, 68.2, 70.6 | 89.3, 64.9, 76.1 | 39.0, 35.7, 31.0 |  |
| `large`: peak memory of a device, MiB | 162, 159, 161 | 159, 155, 156 | 160, 161, 163 | 134, 144, 104 |  |
| `rewrap`: eviction to rewrapped, 20000 files, s | 0.204, 0.166, 0.127 | 0.184, 0.161, 0.148 | 0.241, 0.150, 0.196 |  |  |
| `rewrap`: most sent by a member, kB | 4.39, 3.87, 4.08 | 3.46, 3.62, 3.53 | 3.09, 3.14, 3.14 |  |  |
| `idle`: memory, MiB | 34.8, 34.4, 34.4 | 33.4, 33.9, 33.1 | 62.8, 63.3, 56.3 | 88.5, 89.2, 93.8 |  |
| `idle`: CPU a minute, ms | 30.9, 34.4, 33.5 | 28.6, 31.6, 33.4 | 48.7, 49.9, 51.8 | 113, 130, 122 |  |

## The mount

    lockbox-lab bench-mount --lockbox bin/lockbox --cores 8 --files 10000

These are three runs of 9264055f, on 8 cores of an AMD EPYC. The device has a peer, and gocryptfs 2.3 has none. The first run was on a machine that had just started, and the host kept the third waiting for 11 s of CPU.

| Milliseconds | Lockbox | Beside | Ratio | Goal |
|---|---|---|---|---|
| `cp -r` of 10,000 files of 4 KiB, beside gocryptfs | 5734, 5540, 5902 | 4368, 3777, 3903 | **1.3 to 1.5** | 0.8 |
| `ls -lR`, just mounted | 190, 217, 239 | 1309, 1363, 1194 | 0.15 to 0.20 | 0.5 |
| `rm -r` | 2986, 3101, 3152 | 2970, 2782, 3180 | **1.0 to 1.1** | 0.6 |
| Write and fsync 1 GiB | 3826, 2256, 1978 | 9062, 3307, 2978 | **0.42 to 0.68** | 0.4 |
| Read 1 GiB, cold | 2225, 760, 681 | 1227, 1322, 1220 | **0.56 to 1.8** | 0.5 |
| `cp` of 1 GiB over a file, to synced, beside the `cp` alone | 3392, 2366, 2325 | 3200, 2159, 2162 | 1.06 to 1.10 | 1.1 |
| 4 KiB save to synced, p50, beside the API | 2.63, 2.91, 2.62 | 1.88, 2.11, 1.87 | 1.4 | 2 |
| The same, p99 | 3.91, 4.59, 4.02 | 2.90, 3.40, 2.90 | 1.4 | 2 |
| The worst read of a file while 100,000 entries are listed | 10.2, 14.2, **204** | | | 20 ms |

[The journal](the-mount-and-its-floor.md) explains the figures in bold.

## Repeating a put

    lockbox-lab bench --lockbox bin/lockbox --cores 8 again

| Seconds, for 20,000 unchanged files on ext4 | Now | 0.3.1 | `rsync -a` |
|---|---|---|---|
| 82 MB | 0.23, 0.26, 0.30 | 1.44, 1.32, 1.29 | 0.16, 0.16, 0.18 |
| 1.9 GB | 0.28, 0.31, 0.30 | 2.43, 2.16, 2.20 | 0.17, 0.18, 0.16 |

## A million files

This is one run, of files of 200 bytes on three devices.

| | 0.2.0 |
|---|---|
| `million`: a save in an empty folder, p50, ms | 2.67 |
| `million`: a save in an empty folder, CPU on all devices, ms | 6.98 |
| `million`: status of an empty folder, p50, ms | 0.317 |
| `million`: import to all, s | 53.8 |
| `million`: import to all, CPU, s | 283 |
| `million`: import to all, peak memory, MiB | 666 |
| `million`: idle memory, MiB | 65.5 |
| `million`: disk for each file beyond its content, bytes | 1163 |
| `million`: a save in the full folder, p50, ms | 1.95 |
| `million`: a save in the full folder, CPU on all devices, ms | 4.96 |
| `million`: status of the full folder, p50, ms | 0.630 |
| `million`: start to the first synced save, s | 0.329 |
| `million`: a new device, to all its content, s | 29.5 |
| `million`: a new device, to all its content, CPU, s | 108 |
| `million`: a new device, to all its content, peak memory, MiB | 174 |
| `million`: eviction to rewrapped, s | 4.74 |
| `million`: eviction to rewrapped, CPU, s | 15.2 |
| `million`: eviction to rewrapped, peak memory, MiB | 145 |
| `million`: rm -r, s | 40.6 |
| `million`: rm -r, CPU, s | 190 |
| `million`: rm -r, peak memory, MiB | 284 |
| `million`: a save in the emptied folder, p50, ms | 1.92 |
| `million`: a save in the emptied folder, CPU on all devices, ms | 5.59 |
| `million`: status of the emptied folder, p50, ms | 0.410 |
| `million`: restore, s | 127 |
| `million`: restore, CPU, s | 546 |
| `million`: restore, peak memory, MiB | 222 |
| `million`: restore, 4 KiB to saved meanwhile, p99, ms | 23.2 |
| `million`: restore, the worst save meanwhile, ms | 36.7 |
| `million`: a new device, after that, s | 157 |
| `million`: a new device, after that, CPU, s | 478 |
| `million`: a new device, after that, peak memory, MiB | 234 |
| `million`: restore --device --dry-run, s | 54.4 |
| `million`: restore --device --dry-run, CPU, s | 94.5 |
| `million`: restore --device --dry-run, peak memory, MiB | 315 |
| `million`: restore --device --dry-run, 4 KiB to saved meanwhile, p99, ms | 21.1 |
| `million`: restore --device --dry-run, the worst save meanwhile, ms | 358 |
| `million`: history --purge, s | 71.5 |
| `million`: history --purge, CPU, s | 206 |
| `million`: history --purge, peak memory, MiB | 375 |
| `million`: history --purge, 4 KiB to saved meanwhile, p99, ms | 26.8 |
| `million`: history --purge, the worst save meanwhile, ms | 86.4 |

## The whole fleet

These are single runs of `three-regions.json` [across machines](../docs/testing.md), with 950 devices to a core. The machines' speeds differ by up to a factor of two. A process could have 20,000 open files there, so the whole had 64 hubs.

| | At 6% | The whole |
|---|---|---|
| Devices; hubs; machines | 22,793; 8; 11 | 380,233; 64; 114 |
| Saves that are there within 10 s of a move | 95.5% | 95.3% |
| The best without `recover`; with no depot | 95.5%; 43.4% | 95.8%; 40.6% |
| Lost laptops that took work, where no depot gives 63% | 0.5% | 2.0% |
| Save to synced, p50; p99 | 63 ms; 5.5 s | 72 ms; 9.2 s |
| Save to deposited, p50; p99 | 58 ms; 3.5 s | 80 ms; 20 s |
| Eviction to seen by the members in reach, p99 | 0.27 s | 4.0 s |
| The busiest hub | 954 MiB, 0.6 cores | 2,455 MiB, 1.1 cores |
| The checks | all pass | not passed |

A tenth has been played twice on one machine of 32 cores, with no rescues and the hubs' homes in memory. Of a possible 94.2%, 94.1% of saves were there in one run and 91.3% in the other. Both failed *agreed*, and passed the other five checks. [The journal](where-the-time-goes.md#a-tenth-on-one-machine) has the tables.

The whole played its load, but did not settle afterwards, so its final state was never checked. Three machines stopped answering, and three rewraps took over ten minutes. [The journal](three-regions.md) has the details.

## Goals that are missed

| Goal | Measured |
|---|---|
| `rough-day` within twice its floor | It is met through the API. One run of three is over through the mount. |
| The other days within 1.3 times, and `home-wifi` within 1.5 | Two runs of three are over in `office-day` and in `home-office`. `home-wifi` meets its goal. |
| No save more than a second beyond its floor, if a hub is in reach | The worst of `rough-day` take 2.3 to 2.5 s. The saves of 3.5 to 4.6 s that were traced on the other days were made while every hub was down. |
| No single save more than 5% slower than in 0.1.1 | Several rows are 5 to 12% slower in the first and third rounds. Most are far slower in the second, for a reason that is not known. |
| Small files 30 times as fast as Syncthing, mixed ones 5 times, large ones twice | 13 to 19 times and 2.3 to 3 times in 0.2.0. Large ones are at 1.3 to 1.6 times: see [where their time goes](one-chunk-path.md#where-the-time-goes). |
| The mount at 0.8 of gocryptfs's time for `cp -r`, 0.6 for `rm -r` and 0.4 for a large write | See [its table](#the-mount). |
| A million files in 64 MiB when idle | 65.5 MiB |
| No command holds up a save for 20 ms at a million files, and a new device joins in 40 s after a restore | See [the table](#a-million-files). |
| The fleet's worst 10 s within 300 ms, and evictions seen within 2 s | See [the fleet](#the-whole-fleet). |

[The journal](README.md) has the profiles and the designs that were tried.

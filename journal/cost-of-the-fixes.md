# What the fixes since 0.2.0 cost the main job

52a241d and e8ae3e4 were each timed three times, in turn, on an idle machine of 32 cores, with `lockbox-lab bench save small large --scale=0.25`. These are medians, with ranges.

| Figure | 52a241d | e8ae3e4 |
|---|---|---|
| 4 KiB to synced, 300 ms apart, p50, ms | 3.01 (2.87 to 3.02) | 2.94 (2.77 to 3.04) |
| The same, p99, ms | 5.88 (5.69 to 9.13) | 8.41 (4.93 to 9.56) |
| 4 KiB to synced, 5 ms apart, p50, ms | 2.36 (2.11 to 2.47) | 1.94 (1.94 to 2.35) |
| 5,000 files on two devices, s | 0.292 (0.275 to 0.313) | 0.319 (0.290 to 0.319) |
| 1 GB on two devices, s | 1.26 (1.19 to 1.91) | 1.22 (1.11 to 1.28) |

Every pair of ranges overlaps, so three runs show no cost. Small files may be up to a tenth slower. These rows use neither the mount, `get`, a cache nor a hub, where most of the fixes are.
Each bug's file says what its own fix cost, or that it was not timed.

123c734f, a few commits before the release, was timed in the same way on another machine of 32 cores. Its host was busy during the first pair, which gives most of the upper ends.

| Figure | 52a241d | 123c734f |
|---|---|---|
| 4 KiB to synced, 300 ms apart, p50, ms | 3.66 (3.24 to 4.54) | 3.30 (3.21 to 4.28) |
| The same, p99, ms | 8.56 (7.61 to 9.16) | 9.28 (6.66 to 13.5) |
| 4 KiB to synced, 5 ms apart, p50, ms | 2.63 (2.32 to 3.15) | 2.84 (2.43 to 3.22) |
| 5,000 files on two devices, s | 0.359 (0.341 to 0.474) | 0.382 (0.363 to 0.449) |
| 1 GB on two devices, s | 1.62 (1.56 to 3.32) | 1.57 (1.49 to 2.17) |

The ranges overlap again, and small files are again a little slower.

## The workloads

Each was played once, shortly after b59d1cee, on one busy machine. So the waits compare with nothing. All six checks passed in each, with no errors.
All four were played again on 7e33fc7c, the last change to the code, with the same result. On 123c734f, `lockbox-lab mutate` caught all 36 mutants.

| Workload | Devices | Operations |
|---|---|---|
| `office-day` | 908 | 14,993 |
| `rough-day` | 503 | 19,823 |
| `harrowgate --scale 0.02 --hubs 5` | 3,575 | 7,269 |
| `blackout --scale 0.02 --hubs 5` | 3,595 | 3,710 |

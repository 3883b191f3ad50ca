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

## The fixes since 0.3.0

51f15d88 and d306652f were each timed three times, in turn, on a virtual machine of 32 cores that ran nothing else. The commands were `lockbox-lab bench --scale=0.25 save small large rewrap` and `lockbox-lab bench-mount --files 5000`. These are medians, with ranges.

| Figure | 51f15d88 | d306652f |
|---|---|---|
| 4 KiB to synced, 300 ms apart, p50, ms | 3.56 (3.44 to 4.25) | 3.36 (3.19 to 3.63) |
| The same, p99, ms | 8.23 (5.91 to 9.32) | 5.29 (5.11 to 6.03) |
| 5,000 files on two devices, s | 0.396 (0.387 to 0.414) | 0.493 (0.460 to 0.689) |
| 1 GB on two devices, s | 1.49 (1.34 to 2.04) | 1.31 (1.30 to 1.34) |
| Eviction to rewrapped, 5,000 files, s | 0.153 (0.135 to 0.232) | 0.144 (0.135 to 0.153) |
| On the mount, 4 KiB to synced, p50, ms | 2.80 (2.75 to 3.78) | 3.62 (2.60 to 4.06) |
| `cp -r` of 5,000 files onto it, s | 4.08 (3.65 to 4.20) | 3.84 (3.11 to 5.43) |
| Writing and syncing 1 GiB there, s | 3.03 (2.19 to 3.42) | 2.57 (2.21 to 2.61) |

Only the small files differ by more than the ranges. On a quieter machine they took 0.351 s (0.338 to 0.354), and 0.506 s (0.488 to 0.518) at 74e42cf9. Which fix costs that is not known.
These rows have no hub, unit, cache or ignore rule, and read no other device's file on the mount. Most of the fixes are there, and most were not timed.

## The fixes since 0.4.0

fb07d6dc and 9b423dc2 were each timed three times, in turn, on an idle machine, with `lockbox-lab bench --dir /dev/shm --cores 8 --scale 0.25 save small mixed large`. The host was busy in the last run of the newer one.

| Figure | fb07d6dc | 9b423dc2 |
|---|---|---|
| 4 KiB to synced, 300 ms apart, p50, ms | 2.11, 1.92, 2.05 | 2.05, 2.14, 2.08 |
| The same, p99 | 4.6, 5.2, 3.2 | 4.0, 4.3, 5.2 |
| 5 ms apart, p50 | 1.45, 1.58, 1.44 | 1.40, 1.46, 1.71 |
| 5,000 small files on two devices, s | 0.27, 0.27, 0.30 | 0.28, 0.28, 0.28 |
| 483 MB of mixed files | 1.18, 0.81, 0.88 | 0.89, 0.81, 1.16 |
| 1 GB in four files | 1.83, 1.11, 1.19 | 1.34, 1.25, 2.94 |

The ranges overlap. Large files may be a tenth slower.

The mount was timed with `bench-mount --cores 8 --files 3000`, beside 43d2b8e7. Only two runs of each ended within the time that I had allowed, and no run of `path-depot-wake` did, so what the fixes cost a waking is not known from here.

| Figure, ms | fb07d6dc | 43d2b8e7 |
|---|---|---|
| `cp -r` | 1,544, 1,926 | 2,184, 1,604 |
| `ls -lR`, just mounted | 62, 60 | 88, 59 |
| `rm -r` | 865, 1,205 | 812, 912 |
| Write and fsync 1 GiB | 1,744, 2,190 | 1,837, 1,918 |
| A 4 KiB save to synced, p50 | 3.5, 2.4 | 3.1, 2.5 |

A repeated walk, which the kernel's shorter memory of names must slow, is in none of these rows.

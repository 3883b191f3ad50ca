# A large transfer made saves wait half a second

**Symptom.** In the `save-transfer` benchmark on a real disk, a 4 KiB save took 108 ms at p50 and 515 ms at p99. With the
homes in tmpfs it took 1.8 and 4.4 ms.

**Cause.** Bulk data was handed to the disk in 2 MiB steps, and nothing waited for them. Once a transfer outran the disk,
the steps filled its queue, and every fsync waited behind them.

**What let it in.** The row was near its goal while transfers were slower than the disk (31 ms at p99). Then they were
made faster, and timed with the `large` row, which runs in tmpfs. `save-transfer` was not run again until the end.

**Fix.** `WriteBack` waits for the pack's previous step. It waits on a second descriptor, because the wait would use up
the one report of a failed write that the pack's own descriptor needs for its fsync. One run each:

| Step | Save p50 | Save p99 | The transfer, from the number of saves |
|---|---|---|---|
| 2 MiB, no wait | 102 ms | 468 ms | 4.4 s |
| 2 MiB | 43 | 95 | 4.3 |
| 1 MiB | 21 | 44 | 4.2 |
| 512 KiB | 12 | 28 | 4.8 |
| 256 KiB, chosen | 5.5 | 15 | 5.3 |

The price is a fifth of the speed when both devices share one saturated disk. One risk is new: if a write fails and the
process is killed before its next bulk commit, the next run's fsync is not told of a failure that the wait has seen.
[That is closed now](killed-in-a-failing-write.md).

**Held by.** The `save-transfer` row of `lockbox-lab bench`. No test can hold a timing.

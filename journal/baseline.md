# The baseline

`6538f8b` is the first commit whose `lockbox` founds a circle, syncs a folder between processes and
evicts a device. Its admin and hub commands came a few commits later. To time it:

    git worktree add ../baseline baseline && go build -C ../baseline -o lockbox ./cmd/lockbox
    lockbox-lab bench --lockbox ../baseline/lockbox small mixed large catch-up save-rewrap save-join

## First timings

Three runs on a 32-core AMD EPYC virtual machine with nothing else in it.

| Row | Runs |
|---|---|
| 20,000 files of 4 KiB to synced | 0.86, 0.88, 0.97 s |
| 20,000 mixed files, 1.9 GB | 11.3, 4.0, 4.1 s, with a peak of 415 to 478 MiB |
| Four files of 1 GiB | 32.6, 10.6, 10.6 s |
| Back after 100 changes in 200,000 files | 1.25, 1.74, 1.01 s |
| A save during an eviction, p99 | 52, 53, 67 ms |
| A save during a join, p99 | 29, 29, 36 ms |

Leave `save-import` out for this commit. On a build from a few minutes later, that row found that
[waiting saves starved the lock](bugs/waits-starve-the-lock.md) until the device ran out of descriptors.

The first run on a fresh machine is up to three times slower on the rows that fill gigabytes of memory, whichever commit
goes first. The likely cause is that the virtual machine is touching those pages for the first time. The baseline always
went first, so its first column overstates the gain, and comparisons use the median.

## Mistakes in the benchmark itself

- **The slow disk was first `strace` with a delay injected.** It stops a thread at every system call until that thread's
  first fsync, so a `put` that wrote nothing took 8 s, against 0.8 s. A seccomp filter now holds only the fsyncs.
- **The slow link was first judged by bytes on the wire**, which overhead would have helped to meet. It is now judged by
  content as well.
- **Idle was watched for one minute**, and the Go runtime's forced collection comes every two.

## Against format 1 at its end

Commit 6538f8b is the first whole product. It and 62e5ba2 ran alternately, three times each, on
another idle machine of the same kind. Every run is shown. The baseline's first also paid for a cold machine.

| | Baseline | 62e5ba2 | Medians |
|---|---|---|---|
| One save, 5 ms apart, p50, ms | 1.92, 1.93, 1.69 | 1.78, 1.69, 1.83 | within the noise |
| The same, p99, ms | 2.78, 3.11, 2.59 | 2.92, 2.64, 2.97 | within the noise |
| A save during an eviction, p99, ms | 29.2, 41.8, 47.4 | 28.6, 36.5, 28.0 | 32% better, and over 25 ms |
| A save during a join, p50, ms | 2.55, 2.84, 2.70 | 3.39, 3.09, 3.39 | **26% worse** |
| The same, p99, ms | 22.4, 28.9, 19.5 | 22.6, 18.0, 22.6 | within the noise |
| 20,000 files of 4 KiB, s | 0.744, 0.730, 0.795 | 0.664, 0.636, 0.689 | 11% better |
| Their peak memory, MiB | 80, 80, 80 | 138, 140, 140 | **75% worse** |
| 20,000 mixed files, s | 10.3, 3.69, 3.68 | 2.89, 2.61, 2.53 | 1.4 times faster |
| Their peak memory, MiB | 472, 476, 457 | 181, 157, 163 | 2.9 times less |
| Four files of 1 GiB, s | 31.9, 10.3, 10.1 | 4.52, 4.19, 4.10 | 2.5 times faster |
| Their CPU time, s | 59.8, 32.3, 31.3 | 38.3, 34.8, 34.9 | **8% worse** |
| Eviction to rewrapped, 20,000 files, s | 0.228, 0.205, 0.192 | 0.206, 0.206, 0.211 | within the noise |
| Start to current, 200,000 files, s | 1.31, 1.23, 1.20 | 0.789, 0.853, 0.876 | 31% better |
| Memory at that moment, MiB | 161, 161, 162 | 243, 234, 232 | **45% worse** |

Memory just after a start is higher because the device now answers first, and frees the memory of unlocking and loading only once it is idle.

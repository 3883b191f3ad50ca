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

[The performance page](../docs/performance.md) compares today's commit with this one.

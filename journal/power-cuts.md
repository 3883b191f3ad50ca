# Cutting the power

## The problem

A killed process keeps its page cache, so no kill test can show that an fsync is missing. The simulator's disk drops unsynced writes, but it is our own idea of what a disk does.

## On separate machines

A writer, its peer and two hubs ran the shipped program on four virtual machines, whose power could be cut so that every write without an fsync was dropped. Six clients saved files of up to 1.5 MB and logged each "synced". After a cut, each device's disk was read by itself with `export`.

| Power cut on | Called synced | On the writer's disk | On the peer's |
|---|---|---|---|
| The writer | 168 | those 168 | those, and 1 more |
| The peer | 242 | those, and 6 more | exactly those 242 |
| Both, and both hubs, during a run of evictions | 203 | those, and 1 more | those, and 1 more |

Seventeen evictions had been accepted at the last cut. Each hub, started alone, had all seventeen. Each case ran once, at fad459d, and the load was light: about 35 saves a second from a shell on one core.

## In the test suite

Each device and hub gets an ext4 image of its own on one machine. A cut freezes the processes, shuts the file systems down without flushing their journals, kills the processes, and mounts what reached the image. The kernel decides what is lost. A file that was never synced is written just before each cut, and the test fails if those all survive.

Eight clients write files of up to 1 MiB or so, and the power of the writer, the peer or both is cut, six times in all. Each victim's disk is then read by itself with `export`, so it cannot be refilled from the other. Hubs are cut the moment that an eviction is accepted, and each is then asked alone, by a copy of the admin's home that has no ledger.

About 630 synced writes and three accepted evictions a run, and none was lost in three runs. A build that acknowledges without committing lost a write at the first cut.

### What that test does not show

Writes that the kernel has handed to the image survive even if no flush followed, so a drive's own cache is not modelled. The simulator covers that: it tears and drops anything that no fsync covered. The processes share a kernel, and peers see a cut as a reset.

## Format 2

Two members ran on two virtual machines, and six clients on each saved files of up to 1.2 MB, about 170 a second in all. The power of
one or both was cut nine times, and each victim's disk was then read by itself with `export`. All twelve disks had every file that either
device had called synced by then, 7,654 at the last cut. Hubs were not part of this run.

## Format 3

Three virtual machines each ran a member and a hub, with both homes on the disk that loses power. Eight clients on each made new files and overwrote old ones, of up to 1.2 MB. Four
waited for synced through the API. Two saved by rename on the mount, one waited only for its own disk, and one wrote ignored files. An admin enrolled and evicted a further user every second or two.

After a cut, each victim's disk was read by itself with `export`. It had to hold all that its device had called saved, or a later version. When all three were cut, each synced save had to be on two of the disks.
An admin with no ledger then had to find every accepted eviction on the hubs. The three were cut in turn, one to seven seconds apart, and not at one instant.

| Product | Cuts | Disks read | Saves acknowledged | Of those, synced | Evictions accepted | Lost |
|---|---|---|---|---|---|---|
| d78f7c1 | Each machine alone, then all three twice | 9 | 113,483 | 54,003 | 121 | 0 |
| ba0685a | One machine alone, then all three | 4 | 30,441 | 14,298 | 33 | 0 |

No ignored file was on another disk. On d78f7c1, one `export` failed for another device's file, whose newest version had not arrived, though an older one was whole there. That was a fault, which 1a92f9a fixed.
On ba0685a one failed for another device's new file that had yet to arrive, as it should.

A smaller run followed the changes to marks and receipts, on 00c0ef1. Two machines had a member each and no hub, and six clients on each overwrote files of up to 1.2 MB. Both were cut together, three times.
Each of the six disks had every save that had been called synced by then, or a later one, and only bytes that a client had written. That was 3,428 saves at the last cut.

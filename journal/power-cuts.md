# Cutting the power

## The problem

A killed process keeps its page cache, so no kill test can show that an fsync is missing. The simulator's disk drops unsynced writes, but it is our own idea of what a disk does.

## What was done

The plan was to cut the power of separate machines. None could be had when the check was ready, so it has not been run that way.

Instead each device and hub gets an ext4 image of its own on one machine. A cut freezes the processes, shuts the file systems down without flushing their journals, kills the processes, and mounts what reached the image. The kernel decides what is lost. A file that was never synced is written just before each cut, and the test fails if those all survive.

Eight clients write files of up to 1 MiB or so, and the power of the writer, the peer or both is cut, six times in all. Each victim's disk is then read by itself with `export`, so it cannot be refilled from the other. Hubs are cut the moment that an eviction is accepted, and each is then asked alone, by a copy of the admin's home that has no ledger.

## Result

About 630 synced writes and three accepted evictions a run, and none was lost in three runs. A build that acknowledges without committing lost a write at the first cut.

## What it does not show

Writes that the kernel has handed to the image survive even if no flush followed, so a drive's own cache is not modelled. The simulator covers that: it tears and drops anything that no fsync covered. The processes share a kernel, and peers see a cut as a reset.

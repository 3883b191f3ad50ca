# `sync` left out what was written through a mapping

**Symptom.** Found by the tester of the mount. `lockbox sync` succeeded while 4 to 6 of 8 MiB were still in the kernel.

**Cause.** The helper called `syncfs`, which on FUSE starts the writing and does not wait for it.

**Fix.** For `sync`, `leave`, a lock, a stop and an eviction, the helper calls `fsync` on each file that may be mapped, which does wait. It
finds the file by its node's number, so names do not matter, and the mount answers that fsync without saving. If the helper fails, so does
the command. The keeper still uses `syncfs`, since it looks again a second later.

**Test.** `TestSyncAndStopSaveMappedWrites`.

**Not taken.** Invalidating the pages needs no helper, but empties the cache of each open database at each `sync`, and waits only on kernels
that keep a page under writeback until it is answered.

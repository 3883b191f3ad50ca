# A cache fetches a log, and still cannot open it

**Found by** CI, in which `TestCacheOpensADatabaseWhoseLogIsAstray` failed. It then failed 14 times in 48 under `-race` on a busy machine.

**Symptom.** On a cache, SQLite said "unable to open database file" the first time. `strace` showed `EAGAIN` from the open of the `-wal`. The second try worked.

**Cause.** The open fetches what it lacks, and [tries again](restored-log-stops-database-opening.md). But a file counted as local only once its version was recorded as held, which comes after its last chunk.
The fetch of a journal that may be spent had the same race.

**Wrong guess.** The device's log said that the pair had been rescued, so I first blamed the `ESTALE` that follows a rescue. It was SQLite's second, read-only open that had rescued it.

**Fix.** Content that one open file has fetched whole, and still keeps, is local to the next open, which then keeps it too.

**Taken back.** 1c784859 waited for the record, for ten seconds at most. It passed 40 runs in 40, but seven of them waited the whole time, so a cache may not make that record at all.

**Not taken.** Setting the log aside outside the mount's lock would skip the checks that no program has it open.

**Cost.** A cache keeps such a file until its readers have closed it too. It was not timed.

**Test.** The same one, unchanged. It passed 80 times in 80 under the same load.

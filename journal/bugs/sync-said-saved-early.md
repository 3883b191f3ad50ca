# `sync` said "saved on this device" before the fsync

**Symptom.** With no member in reach, or a short `--timeout`, `lockbox sync` exited 3, which promises that the changes
are safe here. With the disk's syncs held up, it did so while they were not.

**Cause.** After giving up on its peers, a write waits for its own disk. That step was in the writes' wrapper around
the wait, and `sync` called the inner function.

**What let it in.** The wait lasts 250 ms at least by default, and a test machine's fsync is over long before.

**Fix and test.** Both go through one function. `TestSavedIsNeverSaidBeforeTheFsync` holds the disk.

# After its content was erased, a device kept a file that nobody had

**Symptom.** In outside seed 2004 a device lost its chunks and kept its index. Reads said `damaged` while a holder was merely away. A save that had never been synced stayed damaged for good, and `sync` succeeded all the same.

**Cause.** Versions that had once been whole were shown as damage, which is right for one bad chunk. `sync` skipped every version that was not whole.

**What let it in.** The tests erased only content that a connected peer held.

**Fix and test.** `sync` now waits for damaged files too. That alone made the seed fail honestly, with a `sync` that could never end. A store with no chunks at all is now refilled like an empty one, so the file goes back to its last synced version. A restart [still left it damaged](restart-undid-the-refill.md). `TestErasedContentIsAwaitedAndEndsAsWhatWasSynced` and `TestSyncNeverPassesOverADamagedSave` hold these.

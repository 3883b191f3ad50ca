# A save could slip in between a hand-over and the leave

**Symptom.** Found by reading, and confirmed by a test. A device took a save while it was writing its leave, and so left with the only copy.

**Cause.** `leave` checked that all was synced, let go of the lock, and then wrote the record, which takes several fsyncs.

**What let it in.** Such a save is never called synced, so no check of the promises missed it.

**Fix and tests.** `Replica.Leave` checks and stops taking saves in one hold of the lock. `TestNoSaveSlipsInAheadOfALeave`.

That fix at first left reads open for those few milliseconds. The outside check met it twice in 64 runs: a read was answered after a save had been refused as `removed` (seed 5002),
and a shell, which ignores a failed `close`, went on to `sync` the previous version with success (5024). Reads now stop with the saves.

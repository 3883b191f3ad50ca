# `admin refill` could end before the hub's disk had the ledger

**Symptom.** Found by reading. With an emptied hub whose disk had stalled, `admin refill` reported success after 2 s. A power
cut then would have lost those evictions again, until that admin's next command.

**Cause.** A new connection starts a refill of its own. The command's refill then asked what the hub lacked, and the hub
answered from memory: nothing.

**What let it in.** Submitting waits for the disk, and the question was taken for a mere way to submit less.

**Fix and test.** The hub waits for its disk before it answers. `TestRefillWaitsForTheDisk` failed before that.

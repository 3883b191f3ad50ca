# A killed cache freed a copy that another had dropped on its word

**Found by** the tester of disks.

**Symptom.** A cache read a file, and so became one of its two holders. It was killed within 15 s. Ten seconds after its next start it deleted the chunks, asking nobody.

**Cause.** The set of parked versions is only in the index, which is saved late. The collector frees whatever is parked, and so had a way around the fence.

**Fix.** Before a run's first collection, the cache looks on the disk for each current version that it has inherited as parked. One that is whole is held again, and can then go only through the fence.

The marks in the segments would have been a cheaper witness, but they are appended after the report and are not synced, so a power cut takes them. Looking only after an unclean end fails too: a short, clean run in between would forget the doubt.

**Cost.** One look-up for each parked version, once in a run and in the background. A dropped copy whose pack had not been rewritten yet comes back, and is dropped again.

**Test.** `TestKilledCacheKeepsACopyThatItHasVouchedFor`.

# A later checkpoint took back a synced save's mark

**Found by** the simulator: seed 913000023, in a sweep between 0.2.0 and 0.2.1. The fault is in 0.2.0 too.

**Symptom.** One member listed a synced file as lost, and the others did not list it, for good.

**Cause.** A device drops a version's mark once a checkpoint vouches for it. Two members that had the checkpoint, and had yet to get the version, made the next one. That lists as pending whatever its signers lack. So nothing said any more that the version was firm, and its content was lost before they got it.

**Fix.** A device makes the mark again when a checkpoint calls pending what is firm there. Having signers keep the earlier word was rejected: they would vouch for what a thief may have invented.

**Test.** `TestMarkOutlivesACheckpointThatTakesBackItsWord`. It passed without the fix until it had two restarts, since a start reads the marks of the last segment again.

# `evict` gave no warning about a member that it had never heard

**Found by** a model testing 0.3.0, on devices that meet.

**Symptom.** A device lost its store and its record, refilled from a stale member, and evicted the only holder of a file in silence.

**Cause.** An empty report passed for a report of nothing.

**Fix.** `evict` says that it cannot know, if the target has not reported to this store, or not in the first run after a restore from a backup. That device's `status` still says that the folder is empty, since it has no trace of more.

**Test.** `TestAnEmptiedDeviceKnowsWhomItHasNotHeard`.

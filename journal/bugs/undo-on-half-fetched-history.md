# An undo on half of history reported success

**Symptom.** Found by the tester who played the journal's admitted limits. A device took a checkpoint, and lost its link before
the history came. Its undo put back 450 stale versions, left 450 files deleted, and exited 0.

**Cause.** The replica knew which versions it had skipped, but nothing that reads history asked.

**Fix.** `Replica.DoubtHistory` answers `catching-up` while any are left. An undo, its repeats, a restore that must choose, and
every "not found" from history go by it.

**Test.** `TestHistoryThatACheckpointSkippedIsAwaitedAndFetched`.

**Cost.** Such a device cannot undo until it meets a member, or is the only one left. Undoing what it can was rejected, since the
stale versions become false conflict copies later.

# A rebuilt index never fetched skipped history

**Symptom.** Found by the tester who played the journal's admitted limits. After the same cut and a rebuild of the index, the undo
found nothing to do, and 900 files stayed deleted.

**Cause.** Only the index had the skipped set. A rebuild cannot tell those versions from purged ones, and dropped them all.

**Fix.** The set is also in a file beside the index, written before the checkpoint and removed once it is empty. Asking again for
everything would have needed no file, but would bring back purged history.

**Test.** `TestHistoryThatACheckpointSkippedIsAwaitedAndFetched`.

**Cost.** One more durable write when a checkpoint skips history.

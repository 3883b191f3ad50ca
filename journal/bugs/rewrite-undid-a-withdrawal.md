# A rewrite under way brought back withdrawn marks

**Symptom.** Found by reading, and confirmed by a test. A device gave up a damaged version that no member had, and served the synced one. After a restart it called the file
damaged again, until it met a peer.

**Cause.** A rewrite copies its inputs' lost marks when it is planned. The withdrawal flagged the inputs, and the new segment was not yet there to be flagged.

**What let it in.** The tests ran each rewrite in one step.

**Fix and tests.** The new segment inherits a withdrawal that came after the plan. `TestRewriteUnderWayDoesNotUndoAWithdrawal`.

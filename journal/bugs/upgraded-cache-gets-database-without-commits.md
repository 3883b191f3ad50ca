# A cache that was upgraded first gave a database without its commits

**Found by** a model testing the operator's tools in 0.3.0.

**Symptom.** `get app.db` exited 0 with 1 row of 11.

**Cause.** It could not fetch the log from members of 0.2.1, and a read of one file did not look for one.

**Fix.** [The same as on a full disk](upgrade-on-full-disk-hides-commits.md). The read fails, as for any content that is not here.

**Test.** `TestAnUpgradeOnAFullDiskHidesNoCommitAndNoLink`. It has the same readers, but no cache.

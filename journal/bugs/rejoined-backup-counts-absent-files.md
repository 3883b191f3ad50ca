# A backup over a restored home that had joined again counted absent files

**Found by** the tester of the fixes for old stores. 0.2.0 has it too, and [4ee9d37c](second-backup-over-home-counts-absent-files.md) missed it.

**Symptom.** The older of two backups was put back, joined again and was used. The newer was copied over it. The device said that it was safe, with two copies of three files that it could not read: 4 of 4 runs.
With backups of 0.2.0, an `evict` on the stopped home did the same in place of the join.

**Cause.** The first start did not see that the home might be restored, and used the newer backup's pack numbers again. After a join, `synced` is of another tenure and the new index is empty.
The `evict` wrote a `synced` of the home's own.

**Fix.** The index of an earlier tenure also shows that a home has been used. A run with no network leaves a missing or copied `synced` as it is.

**Not chosen.** Taking any pack for such a sign. That wrote to the store of an evicted home of format 1, which must stay as it is.

**Cost.** Every home that joins again skips pack numbers, with one empty file and one fsync of a directory.

**Test.** `TestHomeThatWasPutBackSkipsPackNumbersWhateverItDoesFirst`.

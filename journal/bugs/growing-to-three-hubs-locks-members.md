# Growing from one hub to three locked sleeping members

**Symptom.** Found by the tester of the fixes to hubs. After `hubs add B C`, `restore-shares` said that the hubs had lost their records, and waited for another admin. It came with the fix of [restore-shares-reopens-evicted-laptop](restore-shares-reopens-evicted-laptop.md).

**Cause.** The change replaced the first hub's whole share with one piece, while the new hubs were not up. One piece is also what an eviction leaves.

**Fix.** A whole share stays until two keepers are in reach. A hub waits likewise before it asks a running device for a piece.

**Test.** `TestGrowingToThreeHubsLosesNoShare`. The running device's side was read from the code, and has no test.

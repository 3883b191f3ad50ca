# `export` of an evicted home left out an astray log

**Found by** the tester of the fixes for git and databases. No release has it.

**Cause.** A tree gave such a log only after [setting it aside](a-database-is-one-file.md) in the folder, which a removed device cannot change. That had been written down as a cost, but the log may be the only copy of its commits.

**Fix.** If the folder cannot be changed, the tree gives the log and its database from history, under the names that they would have had.

**Test.** `TestExportOfARemovedHomeHasAnAstrayLogWithItsDatabase`.

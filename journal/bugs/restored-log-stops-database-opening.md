# A restored home's log keeps a database from opening

**Found by** the tester of the fixes to databases. It came with bf12ee6d, which stays, since without it such a log corrupted the database.

**Symptom.** A home is backed up while a database has a log, which is then folded in. The home is restored, and commits to the log offline. After they meet, opening the log gives `EAGAIN`, still after 20 s.

**Cause.** `placeFor` found no tied version, and took it to have yet to arrive. It came and went, so nothing ended the wait. On a cache, nothing fetched the bytes that the open lacked.

**Fix.** A database that has the log's first commits comes after the tied version, and stands in for it in the rescued pair. The restored home itself waits for nothing, since it has had that version.
An open that lacks the bytes of a log or its databases fetches them, and tries again.

**Not taken.** The log does not keep its name beside such a database, which may have later changes too. For the same reason the rescued copy may be unsound, where otherwise there would be none.

**Left.** [Any other forgotten database](forgotten-database-stops-opening.md).

**Tests.** `TestCheckpointStandsInForALogsForgottenDatabase`, `TestRestoredHomeAwaitsNoForgottenDatabase`, `TestCacheOpensADatabaseWhoseLogIsAstray`.

# Both sides of a log's conflict showed one tie

**Found by** the tester of the fixes to databases.

**Showed.** Two devices wrote a `db-wal` that had already synced, and one checkpointed. The other's log was replayed into the checkpointed database and corrupted it, or stayed a conflict copy with no database.

**Cause.** The tie is an extended attribute, and every side of a conflict shows the attributes of the side that changed them most.

**Fix.** A tie names its log's content. If the one that shows is for other content, the version's own is read (`files/tie.go`).

**Not taken.** Merging the attribute with the bytes would have 0.2.0 show another folder.

**Test.** `TestRivalsOfASyncedLogEachKeepADatabase`. Without the fix only its second order fails. The tester's script showed both, and passes.

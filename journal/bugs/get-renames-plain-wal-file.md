# `get` renamed a text file whose name ends in `-wal`

**Found by** the tester of the fixes for git and databases. The cause, the fix and the test are those of [get-deletes-local-file-named-like-log](get-deletes-local-file-named-like-log.md).

# `put` deleted the hot journal of a database over 256 KiB

**Found by** the tester of the clients. The cause, the fix and the test are in [a database is one file](a-database-is-one-file.md).

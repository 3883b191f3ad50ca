# `put` of a database with an untouched log left the folder's log beside it

**Found by** the tester of the clients. The cause, the fix and the test are in [a database is one file](a-database-is-one-file.md).

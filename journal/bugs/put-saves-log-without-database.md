# `put` saved a log whose database had been moved or deleted

**Found by** the tester of the clients. The cause, the fix and the test are in [a database is one file](a-database-is-one-file.md).

# `put` renamed a log that a program had open

**Found by** the tester of the clients. The cause, the fix and the test are in [a database is one file](a-database-is-one-file.md).

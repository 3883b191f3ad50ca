# `put` of a database in use saved it with a later log, and the pair was malformed

**Found by** the tester of the clients. The cause, the fix and the test are in [a database is one file](a-database-is-one-file.md).

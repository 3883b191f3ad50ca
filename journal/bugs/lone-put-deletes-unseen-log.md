# `put` deleted a log that its copy had never had

**Found by** the tester of the clients. The cause, the fix and the test are in [a database is one file](a-database-is-one-file.md).

# A cache fails the first open of a database whose log is astray

**Found by** `TestCacheOpensADatabaseWhoseLogIsAstray`, which failed in 8 of 24 runs on a busy machine.

**Symptom.** SQLite says "unable to open database file". The next open works.

**Cause,** read from the code. The mount fetched the log and its databases, and tried the open once more. But that goes by the replica's record of what is here, which follows the last chunk a little later. So it gave `EAGAIN` again.

**Fix.** The fetch also waits for that record, for at most ten seconds a file (`KeepAsLocal`).

**Test.** The same one, unchanged. It then passed 40 of 40 runs.

**Cost.** That wait, in such an open only. 7 of the 40 runs took the whole ten seconds, and then opened the database. Why a cache is so slow to note some versions is not known.
It would be better for the rescue to trust what the open has just fetched.

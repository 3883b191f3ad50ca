# With history off, a log that comes back at a join loses its database (open)

**Found by** the tester of the fixes to databases. It came with ec61a276, which stays, since without it such a log corrupted the circle's database.

**Symptom.** A laptop commits offline, is evicted and joins again. Its program opens the database by name and commits. The log stays as a conflict copy, and the version that it is for is gone.

**Cause,** read from the code and not confirmed. Only a listing makes the rescued pair, and nothing keeps the tied version until then. The pair could be made when the log is brought back.

**Fix.** None has been tried: it was found too late for one to be tested.

**Test.** `test/known/testdata/rejoined-log-is-lost-without-history.py`, expected to fail.

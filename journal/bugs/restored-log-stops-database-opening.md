# A restored home's log keeps a database from opening (open)

**Found by** the tester of the fixes to databases. It came with bf12ee6d, which stays, since without it such a log corrupted the database.

**Symptom.** A home is backed up while a database has a log, which is then folded in. The home is restored, and commits to the log offline. After they meet, opening the log gives `EAGAIN`, still after 20 s.

**Cause,** read from the code and not confirmed. `placeFor` finds no tied version, and takes it to have yet to arrive. It came and went, so nothing ends the wait.

**Fix.** None has been tried: it was found too late for one to be tested.

**Test.** `test/known/testdata/restored-log-stops-database-opening.py`, expected to fail.

# The draft of a log in exclusive mode gets the wrong database (open)

**Found by** the tester of the last fixes.

**Symptom.** A program committed to a SQLite database with a write-ahead log and `locking_mode=EXCLUSIVE`, and its device was killed. Another device changed the same table. After the restart the `(unfinished)` copy, which should have had the last commits, was corrupt. The database itself stayed sound.

**Cause.** By reading: `node.tie` needs a `-shm` file, which that mode does not make. The log's draft so has no tie, is taken to be for the present version, and is paired with the other device's database.

**No fix was tried.** It was found too late for one to be tested. The missing tie may also let such a log take its own name beside another device's database, which has not been seen.

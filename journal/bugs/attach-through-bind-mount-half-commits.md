# A kill committed half of a transaction that came through a bind mount

**Found by** a model testing the connectors in 0.3.0.

**Symptom.** A debit that was never committed reached every device.

**Cause.** The draft named the super-journal by its program's path. At the next start nothing was mounted there, which passed for a commit.

**Fix.** A draft names only a place where the mount has seen that file. It is found by its random name, beside the open databases. If it is nowhere to be seen, the draft goes beside the database.

**Left.** A super-journal outside the folder is also deleted if SQLite rolls the main database back while the device is down. The next start takes that for a commit. This is from reading.

**Cost.** A spare `unfinished` file in that last case.

**Test.** `TestKillOfTheDeviceCommitsNothingThroughABindMount`.

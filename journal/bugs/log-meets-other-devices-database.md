# One device's log met another's database

**Symptom.** Found by the tester of clients. Apart, one device left commits in a write-ahead log, and another committed and closed. They met
with no conflict, and the database was malformed.

**Cause.** One had changed only the log and the other only the database. Nothing in a log says which database it is for.

**Fix.** Each version of a log carries the sum of its database, in an attribute that 0.2.0 passes on. When a log is listed or opened beside another
device's different database, it and its own database, from history, are saved under a new name. A hot journal beside a database that another
device wrote is hidden, since whoever leaves a needed journal has changed the database too. So is another device's log beside an ignored
database.

**Test.** `TestLogIsNotReplayedIntoAnotherDevicesDatabase`.

**Not taken.** Saving the database again with each version of its log would make a true conflict, but doubles the versions, and the two
names can still pick different winners. Going by times misses half the cases.

**Left.** Only the mount does this. `get` copies the mismatched pair until a program has looked at it on some mount.

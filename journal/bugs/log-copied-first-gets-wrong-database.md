# A log that is copied in first is paired with the database that was replaced (open)

**Found by** the tester of the fixes to the mount. It came with 329f9305, as [this one](chmod-parts-restored-log.md) did.

**Symptom.** Two devices each unpack a log and then its database over the same one. The pair of conflict copies is malformed, and the right database is another copy, with no log.

**Cause,** read from the code and not confirmed. Nothing renews the tie from `tieLog` when the same author then replaces the database.

**Fix.** None has been tried: it was found too late for one to be tested.

**Test.** `test/known/testdata/log-copied-first-gets-wrong-database.py`, expected to fail.

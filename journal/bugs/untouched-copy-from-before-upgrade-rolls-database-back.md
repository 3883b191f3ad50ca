# An untouched copy from before the upgrade rolled a database back

**Found by** a model testing the operator's tools in 0.3.0.

**Symptom.** `put` of it gave the old database the name, and later commits went to a conflict copy.

**Cause.** The record of the copy had the sum of the bare database, and `put` compared the folded one.

**Fix.** A local database that equals its base with one of the logs in history is not edited. Each known file of a `put` costs one more lookup. Without that history, or in a unit, it still makes a conflict copy.

**Test.** `TestAnUntouchedCopyOfADatabaseAndItsLogRollsNothingBack`.

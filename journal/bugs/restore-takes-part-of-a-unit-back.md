# A restore of `.git/objects` broke the repository

**Symptom.** Restore to a date on a directory inside a unit said "Restored". It had deleted the newer objects, to which the branches still pointed.

**Cause.** A path inside a unit went back file by file, as documented.

**Fix.** `--at` refuses such a path, and names the unit. One file can still be restored by its version, which is an edit like any other.

**Test.** `TestRestoreTakesNoPartOfAUnitBack`.

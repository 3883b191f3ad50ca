# A POSIX zone shifted the time of an undo

**Symptom.** Found by the tester of situations from public reports. With `TZ=EST5` the time was read as UTC, and five more hours
were undone.

**Cause.** Go reads `TZ` only as the name of a file, and otherwise uses UTC.

**Fix.** The rule is given to package time as the footer of a zone file, which it does read. Of an hour that comes twice, the
command takes the first.

**Test.** `TestTimesAreReadInAPosixZone`.

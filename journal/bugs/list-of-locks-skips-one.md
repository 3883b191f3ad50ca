# The system's list of locks skipped a database's

**Found by** the full checks, in which `TestATornDatabaseOfAProgramThatHidesItsLocksGoesBesideTheLast` failed once.

**Symptom.** A program died in a transaction with no journal, and nothing was set aside as `unfinished`. With 40 copies of the test side by side, 4 of about 115 runs did not pass.

**Cause (inferred).** A program that forbids dumps shows its locks only in `/proc/locks`. The kernel gives that in pieces, by position, so it skips a lock if an earlier one ends between two reads.

**Fix.** A lock that is absent there is looked for again, until two readings agree, and at most eight times. All of 320 runs then passed, 40 side by side.

**Left.** On a machine whose locks never rest, all eight readings could skip it.

**Test.** That one, unchanged. It shows the fault only beside other programs that take locks.

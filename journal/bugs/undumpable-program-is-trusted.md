# A program that forbids dumps was given the benefit of the doubt

Found by a model that ran the device without root's right to trace. Release 0.3.0 has both faults. Such a program, as password managers are, opened another device's file to read and write, read four bytes, and overwrote it: no conflict copy was kept.
When it died in a transaction with no journal, the torn database took the name on every device.

**Cause.** The system hides its `/proc/PID/io` and `fdinfo`. With no count the kernel's read-ahead passed for its reading, and with no lock in sight it did not pass for SQLite. The tests ran as root.

**Fix.** Its reading through a descriptor that also writes never counts. Its lock is looked for in `/proc/locks`, by its process id.

**Cost.** A spare copy if it does read a whole file through such a descriptor, and then rewrites the other device's lines.

**Left.** `/proc/locks` comes in pieces, and can lose a line while other locks go.

**Tests.** `TestAGlanceByAProgramThatHidesItsCountsIsNoReading`, `TestATornDatabaseOfAProgramThatHidesItsLocksGoesBesideTheLast`.

# `get` replaced a database that was open

**Found by** a model testing the fixes to `put` and `get`.

**Symptom.** A program had a SQLite database open in WAL mode. `get` wrote the same bytes over it and exited 0. The program's later commits succeeded, and were gone once it closed.

**Cause.** The new file took the name, and the program went on writing to the old one.

**Fix.** `get` refuses a database that another process has locked, and a unit that has one. It writes the rest.

**Left.** A program can open the database between the check and the rename. An encrypted database is not recognised.

**Test.** `TestGetLeavesADatabaseThatIsOpen`.

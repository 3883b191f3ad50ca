# A database that was brought back took a later log

**Found by** the tester of the fixes to databases. The fix of [logged-commits-lose-to-rename-or-deletion](logged-commits-lose-to-rename-or-deletion.md) had caused it.

**Showed.** One device deleted or renamed `db` while others wrote its log, with a checkpoint in between. It brought back the database of the first log to arrive. A later log was replayed into that, and `db` was malformed everywhere.

**Cause.** A log passed beside any database whose bytes its own device had written, since that device may have folded some of it in. Bytes that are brought back keep their first author.

**Fix.** Bytes that were first saved before the log, and that another device has put back, cannot be the result of folding it in. The log is then set aside with its own database (`files/tie.go`).

**Not taken.** Bringing the pair back under a rescued name would give a new pair for each commit of a program that is still running.

**Test.** `TestDatabaseThatIsBroughtBackTakesNoLaterLog`, which puts the bytes back with `restore`.

**Left.** A device of 0.2.0 knows of no ties, so it can still replay that log if it opens the database before a newer device has listed it. This was read from the code, and not seen.

# An emptied journal came back hot

**Symptom.** Found by the tester of clients. With an exclusive lock and `journal_mode=TRUNCATE`, a kill undid the last commit however old it
was.

**Cause.** The full journal was a version. Emptying it was a rewrite, which recovery puts beside the file.

**Fix.** The full journal is never saved: see [sqlite-reader-undoes-commits](sqlite-reader-undoes-commits.md).

**Test.** `TestOthersSeeOnlyCommittedTransactions` shows that it is held back.

# A recovered draft corrupted a database

**Symptom.** Found by the tester of clients. A device was killed in a large transaction. Another rolled it back. The first then recovered
the half-done update over the same bytes, with no journal.

**Cause.** A transaction's writes were drafted like any update.

**Fix.** They no longer are: see [sqlite-reader-undoes-commits](sqlite-reader-undoes-commits.md). A draft that 0.2.0 has left is still
recovered as before.

**Test.** `TestOthersSeeOnlyCommittedTransactions`.

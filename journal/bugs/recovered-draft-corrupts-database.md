# A recovered draft corrupted a database

**Symptom.** Found by the tester of clients. A device was killed in a large transaction. Another rolled it back. The first then recovered
the half-done update over the same bytes, with no journal.

**Cause.** A transaction's writes were drafted like any update.

**Fix.** They no longer are: see [sqlite-reader-undoes-commits](sqlite-reader-undoes-commits.md).

**Test.** `TestOthersSeeOnlyCommittedTransactions`.

**Other programs.** A draft also goes beside its file if another device has since saved the bytes that it began from, as any rollback does. That goes by the two devices' clocks.
Its test, `TestDraftGoesBesideAFileThatAnotherDeviceHasSetBack`, at first failed for another reason: a start saved its drafts before any member had answered, so the half-done update took
the name in a conflict. It now waits for up to two seconds.

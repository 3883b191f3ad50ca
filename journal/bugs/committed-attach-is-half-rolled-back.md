# A copy rolled back half of a committed transaction

**Found by** a model testing the connectors in 0.3.0.

**Symptom.** A program died just after committing to two databases. After `put` or `cp`, the folder had the debit without the credit.

**Cause.** A journal was played back though the super-journal that it names had gone.

**Fix.** Such a journal is spent, as it is to SQLite. A super-journal beside the journal counts as there, since the directory may have been moved.

**Left.** An archive from another machine may bring an uncommitted journal ahead of its super-journal. It is then taken for spent, as SQLite takes it.

**Cost.** None.

**Test.** `TestCopiedJournalCountsOnlyWithItsSuperJournal`.

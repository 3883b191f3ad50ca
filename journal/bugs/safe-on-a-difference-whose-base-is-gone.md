# A difference counted as deposited without its base

**Found by** a model testing 0.3.0, on the depot.

**Symptom.** The only other holder of a large file lost its store. The laptop still said safe, since its append was in the depot.

**Cause.** A label said that a content was partial, but not of what, and the verdict never asked.

**Fix.** Labels name their bases. A difference counts only while those are on another member or in the depot, and is otherwise due again.

**Cost.** An unsynced difference that 0.3.0 has deposited is deposited once more.

**Test.** `TestADifferenceIsDepositedOnlyWithItsBase`.

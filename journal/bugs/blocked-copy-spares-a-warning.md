# A copy that could not show counted as one

**Found by** a model comparing the formulas for "synced".

**Symptom.** The warnings of `evict` and `leave` left out a file whose other copy waited for a save that only the departing device had.

**Cause.** Receipts left out blocked copies. `OnlyOn`, `OnlyOffline`, `RestingOn` and the count of absent files did not.

**Fix.** All of them leave those out.

**Cost.** None.

**Test.** `TestACopyThatCannotShowDoesNotSpareAWarning`.

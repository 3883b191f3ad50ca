# A restore succeeded without a side that had left history

**Found by** `TestUnitsWithADepot`, at seed 15007278. The simulation had an excuse for the plainer case.

**Symptom.** A side of a unit was deleted, and a cache's history let go of it. `restore --at` to before that succeeded without it, and removed the copy that another device's restore had put back.

**Cause.** With no version of its directory left, the side was not known to have been there. The first guess was that the copy's new family hid it, but that only made it worse.

**Fix.** A deleted unit keeps its last name and the note that deleted it. If that note is later than the time and history has nothing else, the name is `beyond-history`, and its sides are left alone. The excuse is gone.
Without it, seed 16132168 showed a unit whose parents had left history too. The outermost of those is named.

**Test.** `TestRestoreNamesAUnitOfWhichHistoryHasNothingLeft`.

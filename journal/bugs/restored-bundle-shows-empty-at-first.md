# A bundle that came back showed empty at first, and an undo removed an empty one

**Found by** `TestUnitsWithADepot` (16141943 and 16112639).

**Symptom.** A deleted bundle that a restore or an undo brought back showed empty on a peer until its files came. If it was empty in truth, a later undo removed it.

**Cause.** The version that brought back the unit's own directory had no stamp. So peers showed it at once, and by itself it left the unit in the state that is sealed as deleted.

**Fix.** That version is a part of the change. It names an earlier version of the directory, so no release takes it for a unit's first and concludes that the unit had not been there.

The first try stalled if two devices had deleted the unit apart. Each stays with its own deletion, so to one of them the return is a fork, and with nothing to show it waits for the author's copy.
Before, the empty directory had made it end its side. The author now makes that copy unasked. To have the waiting device make it would not work on a cache, or with release 0.3.1.

**Test.** `TestADeletedUnitComesBackAllAtOnce`, `TestAnUndoKeepsAnEmptyBundleThatAnotherHasPutBack`.

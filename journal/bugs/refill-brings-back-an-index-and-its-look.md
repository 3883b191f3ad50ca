# A refill brought back an index and a look at it

**Found by** `TestUnitsWithADepot` (22004435).

**Symptom.** A repository was moved, deleted and looked at on three devices. A fourth refilled it, and it had a conflict copy of its index.

**Cause.** The refill's cut is where the first of the deleted files left the view. For the index that was the look, which so counted as coming before the cut, as did the version that it replaced.

**Fix.** A look that is the cut stays out.

**Test.** `TestARefillByAThirdDeviceBringsBackOneIndex`.

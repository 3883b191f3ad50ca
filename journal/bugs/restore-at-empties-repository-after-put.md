# A restore emptied a repository after a large put

**Found** by a model testing 0.3.0, in the commands and the local API.

**Symptom.** All files of `.git` were deleted, with exit 0.

**Cause.** The new directory of a large `put` passed for as old as the one that it replaced, and none of its files did.

**Fix.** The state is found by its stamps, in whichever directory had it. See [taking a unit back](../taking-a-unit-back.md).

**Test.** `TestRestoreGivesAUnitTheSidesThatItHadOrLeavesItAlone`.

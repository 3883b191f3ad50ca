# After a conflict by `put`, a unit lacked the folder's rules

**Found** by a model testing the real programs.

**Symptom.** Another device added rules to a unit. A `put` that conflicted with it took the name without them, and the next sent what they covered.

**Cause.** Rules stayed only when a unit was changed in place. A new directory had just what the copy had.

**Fix.** A new directory takes over the rules that the copy lacks, or has not edited. Those are no longer weighed as the folder's changes, which would have made a conflict of each later `put`.

**Test.** `TestAUnitKeepsTheFoldersRulesThroughAConflictByPut`.

# An undo listed a member's commit as the thief's, and promised a copy that never came

**Symptom.** A member committed apart, and returned after an undo. The next list had the whole repository as deleted. After Keep both, that undo took the commit out of the kept copy.
Another list promised a copy of `.git`, which was dropped as spare as soon as it was made.

**Cause.** Each side was weighed alone, and listed file by file, though another was to take its place.

**Fix.** The sides of a name are [planned together](../late-undos.md#what-a-run-decides). A side that its user has renamed, beside one that an undo has taken back, keeps the member's work. A copy that will be spare is not listed.

**Test.** `TestAnUndoLeavesAMembersWorkInTheSideThatItsUserHasKept`, and `TestUndosOfTheftsThatAreEasyToGetWrong`.

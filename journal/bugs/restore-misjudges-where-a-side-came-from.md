# A restore misjudges where a side came from

**Found** by a model, in three schedules of `TestUnitsWithADepot`. In 7004073 and 12003178, `restore --at` refused with `beyond-history` though history was whole. In 11002288 it succeeded, and gave a conflict copy the place of the side that had the name.

**Cause.** A side that a restore had put back has the dates of its source, and so passed for older than its directory. And only copies were checked for coming from a directory that thinning had removed, not the side with the name.

**Fix.** A directory that was written whole begins when it was written. A side with the name is left alone, and listed, if it comes from none of the past sides but from a directory that history has lost.

**Test.** `TestARestoreGoesBackPastAConflictInASideThatARestoreHasMade` and `TestARestoreGivesNoSideTheNameOfOneThatHasLeftHistory`.

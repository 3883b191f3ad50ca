# A new circle loses the files of a marked directory

**Found** by a model, on real processes. No release has it. After `init --new-circle`, the files that a directory had before it became a unit were gone, and a repository that had been packed was split. A renewal of keys did the same to ignored files.

**Cause.** Carriers keep their stamps and seals, but come in the order of their paths, and an edit and its move become one. The gate refused those states, and the copies that it called for left out the plain files.

**Fix.** The sum on a carrier that shows counts for nothing. That is decided as it is read, so it also holds for a circle that 0.3.0 has founded from sealed versions. The next change adds the unit up afresh.

**Test.** `TestUnitsAndTheirConflictsAreCarriedWhole`. The four scripts that found it pass.

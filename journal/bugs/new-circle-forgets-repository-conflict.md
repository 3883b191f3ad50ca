# A new circle forgets a repository's conflict, and breaks seals

**Found** by a model, on real processes. After `init --new-circle`, a repository's conflict copy was no longer listed.
Testing the fix showed more, which no release has: `verify` called such repositories unsound, and a unit in which a file had been renamed could come out as a conflict whose named side lacked the later files.

**Cause.** The carrier of a copy's directory had its shown name as its real one. And a file's edit and move become one carrier, so the state no longer added up to the seal that the carriers had kept.

**Fix.** Each side is carried under the name that it wants, with its place among the others. The sum on a carrier that shows counts for nothing, and the next change adds the unit up afresh.

**Test.** `TestUnitsAndTheirConflictsAreCarriedWhole`.

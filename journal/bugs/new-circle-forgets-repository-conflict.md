# A new circle forgets a repository's conflict

**Found** by a model, on real processes. After `init --new-circle`, a repository's conflict copy was no longer listed.

**Cause.** The carrier of a copy's directory had its shown name as its real one.

**Fix.** Each side is carried under the name that it wants, with its place among the others.

**Test.** `TestUnitsAndTheirConflictsAreCarriedWhole`.

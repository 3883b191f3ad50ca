# A unit's conflict merged the sides of a unit inside it

**Found** by a model, in 3 of 10 seeds of a new test of undo.

**Symptom.** A repository had a conflict copy, and a directory above it became a unit. When that forked, each of its copies had one repository, with the files of both. Deleting the inner side that had the name was enough to fork it.

**Cause.** A copy merges the directories of one path, and took paths from versions, which have no conflict names. The deletion wrote the other side's name down with no stamp, which looked like work made apart.

**Fix.** A state names inner sides as they show, and that renaming is a part of the outer unit's change. Sides that have been merged stay so.

**Test.** `TestAUnitInsideAnotherKeepsItsSidesApart`.

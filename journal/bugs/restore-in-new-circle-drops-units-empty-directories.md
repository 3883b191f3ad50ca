# In a new circle, a deleted repository came back without its empty directories

**Found by** a model's random restores.

**Symptom.** `init --new-circle`, `rm -r .git`, and `restore .git`, which exited 0. `refs/tags` and `objects/pack` were missing.

**Cause.** A carried directory counts as deleted only if it no longer stands as it is replaced, since a cut does not say. In a unit it stands until the whole change shows.

**Fix.** A unit's note is always a deletion. A device that noted such a deletion before the fix keeps its wrong answer.

**Test.** `TestAUnitThatIsDeletedInANewCircleComesBackWithItsEmptyDirectories`.

# An empty `.git` took the name from a fresh clone

**Found by** a model testing 0.3.0. Its area was real work with programs.

**Symptom.** Both devices deleted a project, and one cloned it again. The clone became a conflict copy.

**Cause.** The new `mkdir` has no stamp, so it showed on the other device, which copied the empty directory as its side.

**Fix.** A side that has deleted the unit is ended, and never copied. A deleted directory that only looks keep is emptied, and not revived.

**Test.** `TestWorkApartLeavesWholeSides`, "deleted by both, and made again by one".

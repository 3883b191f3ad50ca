# get split a unit that had a read-only directory

**Found** by a model testing 0.3.0, in get and put.

**Symptom.** For a user other than root, half of the entries were moved aside.

**Cause.** They were moved one by one, and such a directory cannot change its parent.

**Fix.** The unit is renamed as one. If it is the target itself, such directories are opened up meanwhile, and a failure moves all back. See [units in local copies](../units-in-local-copies.md).

**Test.** `TestGetSetsAUnitAsideOnlyIfItWasChanged` covers the rename. No test runs as another user.

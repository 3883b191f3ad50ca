# Removing a marker merged the repository inside

**Found by** a model testing 0.3.0. Its area was mount.

**Symptom.** One side's commit was on no branch of either copy.

**Cause.** With the marker gone, changes to `.git` were stamped for that alone. The other device had no fork there, and showed them.

**Fix.** A directory [stays a unit until it is deleted](../unit-seals.md#when-a-marker-goes), so every change in it has a stamp. The cost is that removing a marker no longer makes it plain.

**Test.** `TestWorkApartLeavesWholeSides`, "unmarked".

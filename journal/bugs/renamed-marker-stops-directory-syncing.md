# A renamed marker stopped a directory from syncing

**Found by** a model testing 0.3.0. Its area was mount.

**Symptom.** The peer showed nothing more of it, while both devices said safe.

**Cause.** A plain change replaced the version that completed the founding before that was sent. The peer kept the basis parked, and all plain changes waited behind it.

**Fix.** A directory [stays a unit until it is deleted](../unit-seals.md#when-a-marker-goes), so every change in it has a stamp. The cost is that removing a marker no longer makes it plain. A home that 0.3.0 left so stops waiting for a founding whose basis has been struck.

**Test.** `TestWorkApartLeavesWholeSides`, "its marker renamed and changed", and `TestNoPlainChangeWaitsForAFoundingThatWasTakenBack`.

# Deleting a unit took its repository out of the other side

**Found by** a model testing 0.3.0. Its area was mount.

**Symptom.** One device ran `rm -r` on a marked project, and another edited it. The project stayed, without `lib/.git`.

**Cause.** `rm` reached the marker first. The rest of the deletion was then stamped for the inner repository, or not at all.

**Fix.** A directory [stays a unit until it is deleted](../unit-seals.md#when-a-marker-goes), so every change in it has a stamp. The cost is that removing a marker no longer makes it plain.

**Test.** `TestWorkApartLeavesWholeSides`, "deleted, the marker first".

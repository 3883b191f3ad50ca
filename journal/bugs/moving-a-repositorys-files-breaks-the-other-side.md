# Moving a bare repository's files took them from the other side

**Found by** a model testing 0.3.0. Its area was mount.

**Symptom.** After `mv old.git/* new.git`, a push that was made apart was in no repository.

**Cause.** Once `HEAD` had gone the directory was plain, so `objects` and `refs` kept their ids as they moved.

**Fix.** A directory [stays a unit until it is deleted](../unit-seals.md#when-a-marker-goes), so every change in it has a stamp. The cost is that removing a marker no longer makes it plain.

**Test.** `TestWorkApartLeavesWholeSides`, "its entries moved out".

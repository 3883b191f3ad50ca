# A unit that was once inside another got a false conflict

**Found by** a model testing 0.3.0. Its area was mount.

**Symptom.** Work strictly by turns left a conflict copy.

**Cause.** When the outer marker went, the inner unit went on from its own last stamp, which not every device had shown.

**Fix.** A directory [stays a unit until it is deleted](../unit-seals.md#when-a-marker-goes), so every change in it has a stamp. The cost is that removing a marker no longer makes it plain.

**Test.** `TestWorkApartLeavesWholeSides`, "unmarked", which has the same cause.

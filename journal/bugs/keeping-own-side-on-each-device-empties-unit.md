# Settling a conflict both ways deleted both sides

**Found by** a model testing 0.3.0. Its area was mount.

**Symptom.** One device deleted the unit and renamed its copy. The other deleted the copy. An empty directory was left.

**Cause.** The rename of a unit's top had no stamp, so the deletion was no fork.

**Fix.** Renaming a conflict copy is a change of its state. Against an edit of that copy, it costs a spare one.

**Test.** `TestTheSideThatOneDeviceKeepsOutlivesAnothersDroppingIt`.

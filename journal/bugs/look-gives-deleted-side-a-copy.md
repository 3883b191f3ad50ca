# A look gave a deleted side a copy

**Found by** a model, with `TestUnitsWithADepot` (7003271).

**Symptom.** One device deleted a repository, one looked at it and one committed. A conflict copy stayed, with only an index.

**Cause.** A side that shows counts as deleted if only looks are left of it. One that is rebuilt from history did not.

**Fix.** Both have that rule.

**Test.** `TestALookGivesADeletedSideNoCopy` plays the shrunk schedule. It is no scene, so it may shift.

# A side that changed only attributes was dropped

**Found by** a model testing 0.3.0. Its area was mount.

**Symptom.** A file was readable by all again, and had lost its tag.

**Cause.** Sides were compared by their bytes and the executable bit.

**Fix.** They are equal only if their modes and extended attributes are too. The same tree, put with two umasks, now makes a conflict copy.

**Test.** `TestWorkApartLeavesWholeSides`, "only modes changed".

# A move into a unit lost a pin

**Found by** a model, on real processes.

**Symptom.** A cache dropped the pinned files, and `status` said that all was well.

**Cause.** A move across a unit's edge copies and deletes, so neither the name nor the id of the pin led anywhere.

**Fix.** Each copy names its last four ids in a tagged field, at 16 bytes each, and pins follow those. A move by 0.3.0 has no such field.

**Test.** `TestAPinFollowsAMoveAcrossAUnitsEdge`.

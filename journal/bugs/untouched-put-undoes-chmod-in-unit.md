# An untouched put undid changes of mode in a unit

**Found** by a model testing 0.3.0, in the commands and the local API.

**Symptom.** Modes and attributes went back in silence.

**Cause.** A unit was compared by content, and written with the local attributes.

**Fix.** They are merged as a plain file's are.

**Test.** `TestPutOfAnUntouchedUnitChangesNothing`.

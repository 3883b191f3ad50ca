# A moved, untouched copy took a repository's name

**Found** by a model testing 0.3.0, in the commands and the local API.

**Symptom.** Newer commits became a conflict copy.

**Cause.** With no notes of its own, a unit counted as edited.

**Fix.** It is left out if each file is what the device saw last, or a version in history.

**Test.** `TestPutOfAnUntouchedUnitChangesNothing`.

# Each export set the repository aside

**Found** by a model testing 0.3.0, in real work between two devices.

**Symptom.** The backup grew by a repository each night.

**Cause.** An export keeps no notes, so nothing counted as untouched.

**Fix.** A file that is just as one of its versions in history is untouched. If that version has left history, the unit is still set aside. See [units in local copies](../units-in-local-copies.md).

**Test.** `TestRepeatedExportSetsNoUnitAside`.
